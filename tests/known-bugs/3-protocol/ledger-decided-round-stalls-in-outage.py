"""W5: three responsive primaries finish a round with one proposal without the ledger. CONTROL=1 stops the ledger before it decides the round."""

import json
import os
import signal
import time

from harness.links import IS_CONTROL, run_main, start_proxied_cluster


def run_test(cluster):
    proxies = start_proxied_cluster(cluster, "24h")
    cluster.run_command("init")
    cluster.run_command("append", "-", "--receipt", "receipt.json", stdin=b"first")
    leader_id = json.loads((cluster.directory / "receipt.json").read_text())["receipt"]["proposal"]["proposer"]
    followers = [name for name in proxies if cluster.nodes[name]["id"] != leader_id]
    paused_pid = int((cluster.cluster_directory / "nodes" / followers[0] / "node.pid").read_text().split()[0])
    # The ledger outage reaches the followers 1 s before it reaches the leader, and one follower pauses for that second.
    for name in proxies if IS_CONTROL else followers:
        proxies[name].close_connections()
    os.kill(paused_pid, signal.SIGSTOP)
    try:
        cluster.run_command("append", "-", "--timeout", "1s", stdin=b"second", check=False)
        cluster.run_cluster_command("stop", "ledger-0")
    finally:
        os.kill(paused_pid, signal.SIGCONT)
    proposer_count = len(
        {receipt["provider"] for receipt in cluster.run_json("receipts", "--timeout", "1s")["receipts"]}
    )
    time.sleep(2)
    append = cluster.run_command("append", "-", "--timeout", "35s", stdin=b"third", check=False)
    head = cluster.run_command("head", check=False)
    summary = f"with three running primaries and receipts of {proposer_count} proposer, `append` exited {append.returncode} and `head` exited {head.returncode}"
    return int(bool(append.returncode or head.returncode)), f"{summary} {append.stderr.decode()[:330]}"


run_main(run_test)
