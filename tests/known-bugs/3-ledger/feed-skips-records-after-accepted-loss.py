"""Three of five ledger disks are lost, and the two others lack the last 20 s. The operator runs `resume --accept-data-loss`.

A bucket that is created afterwards must work. CONTROL=1 lets the two remaining disks hold every record.
"""

import random
import shutil
import signal
import time

from harness.ledger import IS_CONTROL, require_value, run_main, wait_until


def run_test(network):
    network.create_nodes()
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)
    network.run_json("init")
    survivors, lost_nodes = network.ledger_nodes[:2], network.ledger_nodes[2:]
    for node in [] if IS_CONTROL else survivors:
        node.stop_process()
    # The records of this period are anchors and one bucket.
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        network.run_json("append", "-", input=str(random.random()))
        time.sleep(0.3)
    network.run_json("init", profile="lost")
    time.sleep(3)
    for node in network.ledger_nodes:
        node.stop_process(signal.SIGKILL)
    for node in lost_nodes:
        shutil.rmtree(f"{node.directory}/data")
    for node in network.ledger_nodes:
        node.start_process()
    network.run_json("ledger", "resume", "--accept-data-loss", "--config", survivors[0].config_file)
    require_value(
        wait_until(lambda: all(node.is_healthy() for node in network.ledger_nodes), 30), "the ledger is not healthy"
    )
    time.sleep(5)

    network.run_json("init", profile="new")

    def append_entry():
        return network.run_command("--timeout", "5s", "append", "-", input="entry", profile="new")

    if wait_until(lambda: append_entry().returncode == 0, 15):
        return True, "a bucket that was created after the resumption takes writes"
    # The history grows past the providers' cursors, and the providers restart.
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        network.run_json("append", "-", input=str(random.random()))
        time.sleep(0.3)
    for node in network.providers:
        node.stop_process()
        network.start_nodes([node])
    network.run_json("init", profile="later")
    network.run_json("append", "-", input="entry", profile="later")
    result = append_entry()
    print(result.stderr, end="")
    return False, (
        f"a bucket that was created and paid after the resumption takes no writes; after a restart of its healthy "
        f"providers, `append` exits {result.returncode}"
    )


run_main(run_test)
