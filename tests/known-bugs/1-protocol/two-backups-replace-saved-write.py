"""No rollback replaces a write that an honest primary still holds.

Providers 1 and 2 return to backups that lack a write from a ledger outage, while provider 0 is down.
CONTROL=1 starts provider 0 before them."""

import shutil
import signal
import time

from harness.migration import IS_CONTROL, Cluster, run_main


def run_test():
    with Cluster(provider_count=3) as cluster:
        phrase = cluster.get_json("first", "init")["recovery_phrase"]
        cluster.get_json("second", "init", "--recover", stdin=phrase.encode())
        cluster.get_json("first", "append", "-", stdin=b"before")
        time.sleep(3)
        cluster.kill_nodes("ledger-0")
        for index in (1, 2):
            cluster.send_signal(signal.SIGSTOP, index)
            time.sleep(0.2)
            shutil.copytree(cluster.get_directory(index) / "data", cluster.get_directory(index) / "backup")
            cluster.send_signal(signal.SIGCONT, index)
        sequence = cluster.get_json("first", "append", "-", "--timeout", "60s", stdin=b"saved")["sequence"]
        cluster.kill_nodes(0, 1, 2)
        cluster.start_nodes("ledger-0")
        if IS_CONTROL:
            cluster.start_nodes(0)
        for index in (1, 2):
            shutil.rmtree(cluster.get_directory(index) / "data")
            (cluster.get_directory(index) / "backup").rename(cluster.get_directory(index) / "data")
        cluster.start_nodes(1, 2, should_wait=False)
        later = cluster.get_json("second", "append", "-", "--timeout", "120s", stdin=b"replacement")["sequence"]
        return later > sequence, f"entry {sequence} was saved, and the next append is entry {later}"


run_main(run_test)
