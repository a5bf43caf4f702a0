"""The disk of the ledger's leader stops completing reads and syncs. The other four nodes are healthy. Needs strace.

The two settings stand in for a state that is larger than the memtable and the cache. CONTROL=1 hangs a follower's disk.
"""

import subprocess
import time

from harness.ledger import IS_CONTROL, require_value, run_main, wait_until


def run_test(network):
    network.create_nodes(ledger_settings="snapshot_interval_bytes = 8192\ncache_bytes = 4096\n")
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)
    network.run_json("init")
    transfer = ("account", "transfer", network.providers[0].operator, "1")
    for _ in range(30):
        network.run_json(*transfer)
    leader = network.find_leader()
    target = next(node for node in network.ledger_nodes if (node is leader) != IS_CONTROL)
    calls = "pread64,fsync,fdatasync"
    tracer = subprocess.Popen(
        [
            "strace",
            "-f",
            "-qq",
            "-o",
            "/dev/null",
            "-e",
            f"trace={calls}",
            "-e",
            f"inject={calls}:delay_enter=300s",
            "-p",
            str(target.process.pid),
        ]
    )
    network.cleanups.append(tracer.kill)
    time.sleep(2)
    require_value(tracer.poll() is None, "strace cannot attach")

    start_time = time.monotonic()
    is_working = wait_until(lambda: network.run_command("init", profile="second").returncode == 0, 45)
    duration = time.monotonic() - start_time
    statuses = [node.fetch_page("/health")[0] for node in network.ledger_nodes]
    for node in network.ledger_nodes:
        print(
            node.name,
            "hung" if node is target else "healthy",
            "is_leader",
            node.get_metric("ledger_is_leader"),
            "applied_index",
            node.get_metric("ledger_applied_index"),
        )
    tracer.kill()
    time.sleep(3)
    outage_counts = [item["record"]["outage_count"] for item in network.run_json("providers")["providers"]]
    if is_working:
        return True, f"`init` succeeded after {duration:.1f} s"
    return False, (
        f"`init` failed for {duration:.0f} s with four healthy nodes; /health was {statuses}; "
        f"the running providers' outage counts are {outage_counts}"
    )


run_main(run_test)
