"""A salvage from a d96856e primary must not count a decided seal as a missing entry.

The argument `guest` tests a guest's salvage from this release instead.
"""

# Race: the primaries must crash between the decision of the seal and its checkpoint.

import re
import shutil
import sys
import time

from harness.migration import IS_CONTROL, Cluster, run_main, wait_until

IS_OLD = "guest" not in sys.argv[1:]
EXECUTABLE = "bucketlog-d96856e" if IS_OLD else "bucketlog"


def run_attempt():
    """Returns None if the crash missed the interval between the seal's decision and its checkpoint."""
    with Cluster(provider_count=6) as cluster:
        cluster.kill_nodes(*cluster.nodes)
        for node in cluster.nodes:
            shutil.rmtree(cluster.get_directory(node) / "data")
            (cluster.get_directory(node) / "ledger.bootstrap").touch()
        for path in map(cluster.get_config, range(3)):
            settings = re.sub(r"(?m)^(accept_any_disk|vote_timeout) .*\n", "", path.read_text())
            path.write_text('vote_timeout = "1s"\n' + ("" if IS_OLD else "accept_any_disk = true\n") + settings)
        cluster.start_nodes("ledger-0", 3, 4, 5)
        cluster.start_nodes(0, 1, 2, executable=EXECUTABLE)
        cluster.get_json("owner", "init", "--providers", cluster.join_ids(0, 1, 2))
        invitation = cluster.get_json("owner", "grant", cluster.get_json("guest", "key")["key"])["invitation"]
        cluster.get_json("guest", "join", invitation, "--owner", cluster.get_json("owner", "key")["key"])
        sequence = cluster.get_json("owner", "append", "-", stdin=b"last entry")["sequence"]
        time.sleep(2)
        cluster.kill_nodes(2)
        decision_count = cluster.read_metric("ledger-0", "ledger_decisions_total")
        cluster.get_json("owner", "migrate", "--to", cluster.join_ids(3, 4, 5), "--no-wait")

        def is_decided():
            return cluster.read_metric("ledger-0", "ledger_decisions_total") > decision_count

        if not wait_until(is_decided, 0.5, 0):
            cluster.kill_nodes(3, 4, 5)
            if not wait_until(is_decided, 8, 0):
                return None
        time.sleep(1 if IS_CONTROL else 0)
        cluster.kill_nodes(*sorted(name for name in cluster.processes if name.startswith("provider")))
        cluster.start_nodes(0, should_wait=False, executable=EXECUTABLE)
        time.sleep(2)
        summary = cluster.get_json("owner", "export", "owner.archive", "--salvage", "--allow-missing")
        if summary["is_sealed"] != IS_CONTROL:
            return None
        result = cluster.run_command(
            "owner" if IS_OLD else "guest", "export", "archive", "--salvage", "--timeout", "3s"
        )
        if result.returncode != 0 and b"are saved" not in result.stderr:
            print(cluster.describe_result(result))
            return None
        return result.returncode == 0, (
            f"the last entry is {sequence}; the owner's missing_count is {summary['missing_count']}; "
            f"export --salvage: {cluster.describe_result(result)}"
        )


def run_test():
    for _ in range(8):
        if result := run_attempt():
            return result
        print("the attempt was inconclusive")
    raise RuntimeError("no attempt stopped the primaries between the seal's decision and its checkpoint")


run_main(run_test)
