"""Witnesses that report a false ledger time."""

import json
import subprocess
import time
from pathlib import Path

from harness.ledger import IS_CONTROL, require_value, wait_until


def restart_among_lying_witnesses(network, is_clock_slow):
    """Four providers without a bucket report a time that is an hour ahead, and a primary restarts in an outage."""
    network.create_nodes(ledger_count=1, provider_count=7)
    primaries, liars = network.providers[:3], network.providers[3:]
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(primaries)
    network.run_json("init")
    clock_file, receipt_file = Path(network.directory, "clock"), Path(network.directory, "receipt.json")
    clock_file.write_text("+0")
    library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    environment = {"LD_PRELOAD": library, "FAKETIME_TIMESTAMP_FILE": str(clock_file), "FAKETIME_NO_CACHE": "1"}
    for node in liars:
        node.start_process(environment=environment | {"FAKETIME_DONT_FAKE_MONOTONIC": "0"})
    provider = primaries[0]
    require_value(wait_until(lambda: provider.get_metric("connected_peers") == 6, 30), "a link is down")
    network.ledger_nodes[0].stop_process()
    provider.stop_process()
    # A step of the monotonic clock moves a provider's estimate of ledger time.
    clock_file.write_text("+0" if IS_CONTROL else "+1h")
    slow_clock = {"LD_PRELOAD": library, "FAKETIME": "-1m", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    provider.start_process(environment=slow_clock if is_clock_slow else {})
    require_value(wait_until(provider.is_healthy, 30), "the provider does not serve")

    def fetch_own_proposal():
        receipt_file.unlink(missing_ok=True)
        network.run_command("append", "-", "--receipt", receipt_file, input="entry")
        proposal = receipt_file.exists() and json.loads(receipt_file.read_text())["receipt"]["proposal"]
        return proposal and proposal["proposer"] == provider.id and proposal

    proposal = require_value(wait_until(fetch_own_proposal, 240, interval=0.5), "the provider issued no receipt")
    error_seconds = proposal["time_ms"] / 1000 - time.time()
    return abs(error_seconds) < 10, f"the receipt's time differs from ledger time by {error_seconds:.0f} s"
