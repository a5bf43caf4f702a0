"""A ledger node must recognize a backup that is copied over its files from a block-level snapshot of its volume.

The snapshot is crash-consistent, as a cloud volume's is, and is 3 s older than the node's stop. It needs root and a
loop device. CONTROL=1 flushes the page cache before the snapshot.
"""

import os
import signal
import subprocess
import time

from harness.ledger import IS_CONTROL, require_value, run_main, wait_until


def run_program(*arguments):
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)


def mount_image(network, image, directory):
    os.makedirs(directory, exist_ok=True)
    run_program("mount", "-o", "loop", image, directory)
    network.cleanups.append(lambda: subprocess.run(["umount", "-q", directory]))


def run_test(network):
    require_value(os.geteuid() == 0, "the script needs root")
    network.create_nodes(ledger_count=1, provider_count=0)
    [node] = network.ledger_nodes
    volume, snapshot, backup = (f"{network.directory}/{name}" for name in ("volume", "snapshot", "backup"))
    data_directory = f"{node.directory}/data"
    network.cleanups.append(lambda: node.stop_process(signal.SIGKILL))
    run_program("truncate", "-s", "320M", volume)
    run_program("mkfs.ext4", "-q", volume)
    mount_image(network, volume, data_directory)
    network.start_nodes([node])
    network.run_json("key")
    recipient = network.run_json("key", profile="recipient")["key"]
    network.run_json("account", "transfer", recipient, "1")
    timestamp = f"{backup}/raft/log/timestamp"

    def take_snapshot():
        time.sleep(6)
        node.process.send_signal(signal.SIGSTOP)
        time.sleep(0.2)
        if IS_CONTROL:
            run_program("sync", "-f", data_directory)
        run_program("cp", "--sparse=always", volume, snapshot)
        node.process.send_signal(signal.SIGCONT)
        mount_image(network, snapshot, backup)
        # The file system may not have committed the first such file yet.
        return os.path.exists(timestamp) or run_program("umount", backup)

    require_value(wait_until(take_snapshot, 90), "no snapshot has the timestamp file")
    timestamp_bytes = os.path.getsize(timestamp)
    network.run_json("account", "transfer", recipient, "1")
    expected = network.run_json("account", profile="recipient")["balance"]
    time.sleep(3)
    node.stop_process()
    run_program("cp", "-a", f"{backup}/.", data_directory)

    def is_waiting():
        return "accept-data-loss" in node.fetch_page("/health")[1]

    node.start_process()
    require_value(wait_until(lambda: node.is_healthy() or is_waiting(), 60), "the node neither serves nor waits")
    if is_waiting():
        return True, f"the node waits for --accept-data-loss; the backup's timestamp has {timestamp_bytes} bytes"
    balance = network.run_json("account", profile="recipient")["balance"]
    description = f"the balance was {expected}, and is {balance}; the backup's timestamp has {timestamp_bytes} bytes"
    return balance == expected, description


run_main(run_test)
