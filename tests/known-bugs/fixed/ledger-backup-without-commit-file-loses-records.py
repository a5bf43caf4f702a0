"""A ledger whose disks are all file copies of a backup must not start by itself without a committed transfer.

The backup lacks `raft/log/committed`, like every backup from before the upgrade that adds it. CONTROL=1 keeps that file.
"""

import shutil
from pathlib import Path

from harness.ledger import IS_CONTROL, run_main, wait_until


def run_test(network):
    network.create_nodes(ledger_count=3, provider_count=0)
    nodes = network.ledger_nodes
    network.start_nodes(nodes)
    network.run_json("key")
    recipient = network.run_json("key", profile="recipient")["key"]
    network.run_json("account", "transfer", recipient, "1")
    for node in nodes:
        node.stop_process()
        shutil.copytree(f"{node.directory}/data", f"{node.directory}/backup")
        if not IS_CONTROL:
            Path(node.directory, "backup/raft/log/committed").unlink()
    network.start_nodes(nodes)
    network.run_json("account", "transfer", recipient, "1")
    expected_balance = network.run_json("account", profile="recipient")["balance"]
    for node in nodes:
        node.stop_process()
        shutil.rmtree(f"{node.directory}/data")
        shutil.copytree(f"{node.directory}/backup", f"{node.directory}/data")
    for node in nodes:
        node.start_process()
    if not wait_until(lambda: all(node.is_healthy() for node in nodes), 15):
        return "--accept-data-loss" in nodes[0].fetch_page("/health")[1], "the nodes wait"
    balance = network.run_json("account", profile="recipient")["balance"]
    return balance == expected_balance, f"the ledger started, and the balance of {expected_balance} is now {balance}"


run_main(run_test)
