"""A migration completes in the period that `ledger resume --accept-data-loss` then gives up.

The ledger must learn the bucket's active epoch again. CONTROL=1 lets the remaining ledger disks hold every record.
"""

import shutil
import signal
import time

from harness.ledger import IS_CONTROL, require_value, run_main, wait_until


def run_test(network):
    network.create_nodes(provider_count=6)
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)
    old_ids, new_ids = (",".join(node.id for node in network.providers[start : start + 3]) for start in (0, 3))
    network.run_json("init", "--providers", old_ids)
    network.run_json("append", "-", input="saved entry")
    survivors, lost_nodes = network.ledger_nodes[:2], network.ledger_nodes[2:]
    time.sleep(1)
    for node in [] if IS_CONTROL else survivors:
        node.stop_process()
    network.run_json("migrate", "--to", new_ids)
    # The old primaries are released, and delete their copies.
    time.sleep(8)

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
    time.sleep(6)
    if wait_until(lambda: network.run_command("continuity", 1).returncode == 0, 20, 1):
        return True, "the ledger has epoch 1"
    return False, "the ledger lacks epoch 1, whose primaries hold the only copies"


run_main(run_test)
