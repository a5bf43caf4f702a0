"""The ledger fails during `account audit`. The repeated command must finish that audit, and pay for no sample twice.

CONTROL=1 omits the outage.
"""

import subprocess
import sys
from decimal import Decimal

from harness.market import COMPANY, IS_CONTROL, USER, main, sign_up_user, wait_until

SAMPLE_COUNT = 8000


def run_scenario(network):
    network.start_nodes(3)
    sign_up_user(network, network.create_account(COMPANY, 1000), network.providers)
    network.run_command(*USER, "append", "-", stdin=b"entry")

    def get_deposits():
        totals = network.get_json("account", *COMPANY, "statement")["totals"].get("deposits_and_fees", {})
        return Decimal(totals.get("paid", 0)) - Decimal(totals.get("received", 0))

    arguments = ["account", *COMPANY, "audit", network.providers[0].id, "--samples", str(SAMPLE_COUNT)]
    audit = subprocess.Popen(["bucketlog", *arguments], cwd=network.directory, env=network.environment)
    try:
        wait_until(lambda: get_deposits() > 0, 120, "the first challenges are open")
        stopped_nodes = [] if IS_CONTROL else network.ledger_nodes
        for node in stopped_nodes:
            node.kill_process()
        exit_code = audit.wait(300)
    finally:
        audit.kill()
        audit.wait()
    for node in stopped_nodes:
        node.start_process()
    wait_until(lambda: all(node.is_healthy() for node in network.ledger_nodes), 60, "the ledger is healthy")
    if exit_code != 0:
        network.run_command(*arguments, check=False)
    cost = get_deposits()
    return cost == Decimal(SAMPLE_COUNT) / 1000, f"the audit exited {exit_code}; {SAMPLE_COUNT} samples cost {cost}"


sys.exit(main(run_scenario))
