"""O8: three primaries start without their volumes one after another, and then get them back at once.

The volumes are renamed directories, so no provider records a mount point. CONTROL=1 returns one volume at a time.
"""

import os
import time

from harness.ledger import IS_CONTROL, run_main, wait_until


def restart_without_volume(node):
    node.stop_process()
    os.rename(f"{node.directory}/data", f"{node.directory}/volume")
    node.start_process()


def restart_with_volumes(nodes):
    for node in nodes:
        node.stop_process()
    for node in nodes:
        os.rename(f"{node.directory}/data", f"{node.directory}/temporary")
        os.rename(f"{node.directory}/volume", f"{node.directory}/data")
        node.start_process()


def wait_for_copy(node):
    def has_copy():
        return node.is_healthy() and node.get_metric("entries") and node.get_metric("lagging_buckets") == 0

    if not wait_until(has_copy, 60):
        raise RuntimeError(f"{node.name} has no copy after 60 s")
    time.sleep(4)


def run_test(network):
    network.create_nodes(ledger_count=1, provider_count=3)
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)
    network.run_json("init", "--providers", ",".join(node.id for node in network.providers[:3]))
    network.run_json("append", "-", input="saved")
    nodes = network.providers
    for node in nodes:
        restart_without_volume(node)
        wait_for_copy(node)

    if IS_CONTROL:
        for node in nodes:
            restart_with_volumes([node])
            wait_for_copy(node)
    else:
        restart_with_volumes(nodes)

    if wait_until(lambda: network.run_command("--timeout", "5s", "append", "-", input="later").returncode == 0, 40):
        return True, "the providers resumed the bucket"
    return False, "40 s after the volumes returned, `append` fails"


run_main(run_test)
