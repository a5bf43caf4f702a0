"""A provider restarts during a ledger outage with a clock that is an hour slow. Its receipts must carry ledger time.

It needs faketime. CONTROL=1 leaves its clock correct.
"""

import json
import subprocess
import time
from pathlib import Path

from harness.ledger import IS_CONTROL, require_value, run_main, wait_until


def run_test(network):
    network.create_nodes(ledger_count=1)
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)
    network.run_json("init")
    network.run_json("append", "-", input="first entry")
    provider = network.providers[0]
    require_value(wait_until(lambda: provider.get_metric("connected_peers") == 2, 30), "a link is down")
    network.ledger_nodes[0].stop_process()
    provider.stop_process()
    library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    environment = {"LD_PRELOAD": library, "FAKETIME": "-1h", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    provider.start_process(environment={} if IS_CONTROL else environment)
    require_value(wait_until(provider.is_healthy, 30), "the provider does not serve")
    path = Path(network.directory, "receipt.json")

    def fetch_own_proposal():
        path.unlink(missing_ok=True)
        network.run_command("append", "-", "--receipt", path, input="entry")
        proposal = path.exists() and json.loads(path.read_text())["receipt"]["proposal"]
        return proposal and proposal["proposer"] == provider.id and proposal

    proposal = require_value(wait_until(fetch_own_proposal, 240, interval=0.5), "the provider issued no receipt")
    error_seconds = proposal["time_ms"] / 1000 - time.time()
    return abs(error_seconds) < 60, f"the receipt's time differs from ledger time by {error_seconds:.0f} s"


run_main(run_test)
