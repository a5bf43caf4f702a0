"""The time of the receipts that a provider issues after it has restarted during a ledger outage."""

import json
import subprocess
import time
from pathlib import Path

from harness.ledger import IS_CONTROL, require_value, wait_until

# A bucket keeps its leader during an outage, so the restarted provider leads only a third of the buckets.
PROFILES = [f"profile-{index}" for index in range(24)]


def check_receipt_time(network, clock_offset, liar_count, max_error_seconds=10):
    """The provider restarts with faketime's `clock_offset`. `liar_count` providers report a time an hour ahead."""
    network.create_nodes(ledger_count=1, provider_count=3 + liar_count)
    provider = network.providers[0]
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers[:3])
    for profile in PROFILES:
        network.run_json("init", profile=profile)
        network.run_json("append", "-", input="first entry", profile=profile)
    clock_file, receipt_file = Path(network.directory, "clock"), Path(network.directory, "receipt.json")
    clock_file.write_text("+0")
    library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    environment = {"LD_PRELOAD": library, "FAKETIME_TIMESTAMP_FILE": str(clock_file), "FAKETIME_NO_CACHE": "1"}
    for node in network.providers[3:]:
        node.start_process(environment=environment | {"FAKETIME_DONT_FAKE_MONOTONIC": "0"})
    require_value(wait_until(lambda: provider.get_metric("connected_peers") == 2 + liar_count, 30), "a link is down")
    network.ledger_nodes[0].stop_process()
    provider.stop_process()
    # A step of the monotonic clock moves a provider's estimate of ledger time.
    clock_file.write_text("+0" if IS_CONTROL else "+1h")
    environment = {"LD_PRELOAD": library, "FAKETIME": clock_offset, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    provider.start_process(environment={} if IS_CONTROL else environment)
    # It may wait for the ledger if the clocks disagree.
    if not IS_CONTROL and not wait_until(provider.is_healthy, 30):
        network.start_nodes(network.ledger_nodes)
    require_value(wait_until(provider.is_healthy, 30), "the provider does not serve")

    def fetch_own_proposal():
        for profile in PROFILES:
            receipt_file.unlink(missing_ok=True)
            network.run_command("append", "-", "--receipt", receipt_file, input="entry", profile=profile)
            proposal = receipt_file.exists() and json.loads(receipt_file.read_text())["receipt"]["proposal"]
            if proposal and proposal["proposer"] == provider.id:
                return proposal

    proposal = require_value(wait_until(fetch_own_proposal, 240, interval=0.5), "the provider issued no receipt")
    error_seconds = proposal["time_ms"] / 1000 - time.time()
    message = f"the receipt's time differs from ledger time by {error_seconds:.0f} s"
    return abs(error_seconds) < max_error_seconds, message
