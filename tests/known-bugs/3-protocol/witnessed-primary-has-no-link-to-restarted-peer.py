"""A primary whose disk two witnesses have confirmed counts toward the quorum in a ledger outage.

Provider 0 is down while provider 1 restarts with the ledger running. Provider 0 then starts during a ledger outage.
CONTROL=1 leaves the restart of provider 1 out."""

import signal
import time

from harness.migration import IS_CONTROL, Cluster, run_main


def run_test():
    with Cluster(provider_count=5) as cluster:
        cluster.get_json("device", "init", "--providers", cluster.join_ids(0, 1, 2))
        cluster.get_json("device", "append", "-", stdin=b"before")
        time.sleep(2)
        cluster.kill_nodes(0, signal_number=signal.SIGTERM)
        if not IS_CONTROL:
            cluster.kill_nodes(1, signal_number=signal.SIGTERM)
            cluster.start_nodes(1)
        cluster.get_json("device", "append", "-", stdin=b"two primaries and the ledger")
        cluster.kill_nodes("ledger-0")
        cluster.start_nodes(0)
        append = cluster.run_command("device", "append", "-", "--timeout", "30s", stdin=b"three primaries")
        if append.returncode == 0:
            return True, "three primaries have saved a write without the ledger"
        statuses = [cluster.fetch_page(index, "/health")[0] for index in range(3)]
        return (
            False,
            f"one primary has started in the outage, and `/health` answers {statuses}; `append`: {cluster.describe_result(append)}",
        )


run_main(run_test)
