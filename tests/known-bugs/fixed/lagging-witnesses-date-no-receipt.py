"""A primary restarts in a ledger outage, and its peers' ledger time is 2 hours behind its clock.

Its buckets must save, but it must sign no receipt until the ledger answers, because such peers may lie. It needs faketime.
"""

import json
import subprocess
import time
from pathlib import Path

from harness.ledger import require_value, run_main, wait_until

PROFILES = [f"profile-{index}" for index in range(24)]


def run_test(network):
    network.create_nodes(ledger_count=1)
    provider, receipt_file = network.providers[0], Path(network.directory, "receipt.json")
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)

    def append_entry(profile):
        """Returns the proposal in the entry's receipt if `provider` has signed it."""
        receipt_file.unlink(missing_ok=True)
        result = network.run_command(
            "--timeout", "60s", "append", "-", "--receipt", receipt_file, input="entry", profile=profile
        )
        require_value(result.returncode == 0, result.stderr)
        proposal = receipt_file.exists() and json.loads(receipt_file.read_text())["receipt"]["proposal"]
        return proposal if proposal and proposal["proposer"] == provider.id else None

    for profile in PROFILES:
        network.run_json("init", profile=profile)
        append_entry(profile)
    network.ledger_nodes[0].stop_process()
    provider.stop_process()
    library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    provider.start_process(environment={"LD_PRELOAD": library, "FAKETIME": "+2h", "FAKETIME_DONT_FAKE_MONOTONIC": "1"})
    if not wait_until(provider.is_healthy, 60):
        return False, "the provider does not serve"
    if any(map(append_entry, PROFILES)):
        return False, "the provider has dated a receipt by its peers' time"
    network.start_nodes(network.ledger_nodes)
    proposal = wait_until(lambda: next(filter(None, map(append_entry, PROFILES)), None), 240)
    if not proposal:
        return False, "the provider leads no round after the ledger's return"
    error_seconds = proposal["time_ms"] / 1000 - time.time()
    return abs(error_seconds) < 600, f"its first receipt differs from ledger time by {error_seconds:.0f} s"


run_main(run_test)
