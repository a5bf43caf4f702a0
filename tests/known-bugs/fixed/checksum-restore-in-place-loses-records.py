"""A ledger whose disks are all restored in place must not start by itself without a committed transfer.

The restoration rewrites only the files whose contents differ, as `rsync -rc --inplace` and `rclone sync --checksum` 1.60
do. CONTROL=1 rewrites every file.
"""

import shutil
import time
from pathlib import Path

from harness.ledger import IS_CONTROL, run_main, wait_until


def restore_files(backup, data):
    for path in data.rglob("*"):
        if path.is_file() and not (backup / path.relative_to(data)).exists():
            path.unlink()
    for source in filter(Path.is_file, backup.rglob("*")):
        target = data / source.relative_to(backup)
        if IS_CONTROL or not target.exists() or target.read_bytes() != source.read_bytes():
            target.parent.mkdir(parents=True, exist_ok=True)
            target.write_bytes(source.read_bytes())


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
    network.start_nodes(nodes)
    network.run_json("account", "transfer", recipient, "1")
    expected_balance = network.run_json("account", profile="recipient")["balance"]
    time.sleep(2)
    for node in nodes:
        node.stop_process()
    for node in nodes:
        restore_files(Path(node.directory, "backup"), Path(node.directory, "data"))
        node.start_process()
    if not wait_until(lambda: all(node.is_healthy() for node in nodes), 15):
        return "--accept-data-loss" in nodes[0].fetch_page("/health")[1], "the nodes wait"
    balance = network.run_json("account", profile="recipient")["balance"]
    return balance == expected_balance, f"the ledger started, and the balance of {expected_balance} is now {balance}"


run_main(run_test)
