"""A primary that lags behind a deletion fails its honest peers in peer audits, and pays for ledger challenges of them.

A `min_free_bytes` above the disk's size stands in for a nearly full disk. CONTROL=1 appends a blob in place of the deletion.
"""

import subprocess
import time

from harness.disks import IS_CONTROL, Cluster, run_main, wait_until


def run_test(cluster):
    def run_sdk(*arguments):
        command = ["lagging-auditor-challenges-honest-peers", cluster.network, "1", *map(str, arguments)]
        return subprocess.run(command, capture_output=True, text=True, timeout=90, check=True).stdout.strip()

    cluster.start_nodes()
    name = cluster.providers[0]
    run_sdk("append", 20, 10_000)
    time.sleep(1)
    cluster.stop_node(name)
    with open(cluster.get_config_path(name), "a") as file:
        file.write(f"min_free_bytes = {1 << 60}\n")
    cluster.start_node(name)
    assert wait_until(lambda: cluster.is_healthy(name), 30)
    previous_balance = run_sdk("balance", cluster.nodes[name]["id"])
    run_sdk(*(("append", 1, 100) if IS_CONTROL else ("delete", 0, 20)))
    time.sleep(45)
    challenge_count = cluster.read_log(name).count("challenging it on the ledger")
    balance = run_sdk("balance", cluster.nodes[name]["id"])
    return (
        not challenge_count,
        f"{name} escalated {challenge_count} audits; its balance went from {previous_balance} to {balance}",
    )


run_main(Cluster(), run_test)
