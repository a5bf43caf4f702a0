"""M8, W5: a bucket stays writable if two destinations lose the ledger during the copy. CONTROL=1 leaves them connected."""

import json
import os
import signal
import time

from harness.links import IS_CONTROL, Proxy, run_main


def start_proxied_cluster(cluster, window):
    """Starts five providers, each of which reaches the single ledger node through its own proxy."""
    cluster.start_cluster("--providers", 5, "--ledger-nodes", 1, "--window", window)
    cluster.run_cluster_command("down")
    proxies = {f"provider-{index}": Proxy(cluster.nodes["ledger-0"]["address"]) for index in range(5)}
    for name, proxy in proxies.items():
        genesis = json.loads(cluster.network.read_text())
        genesis["ledger_nodes"][0]["address"] = proxy.address
        (cluster.cluster_directory / f"{name}.json").write_text(json.dumps(genesis))
        path = cluster.cluster_directory / "nodes" / name / "provider.toml"
        path.write_text(path.read_text().replace("network.json", f"{name}.json"))
    cluster.start_cluster()
    return proxies


def run_test(cluster):
    proxies = start_proxied_cluster(cluster, "60s")
    cluster.run_command("init", "--providers", cluster.join_provider_ids(0, 1, 2))
    cluster.run_command("append", "-", stdin=b"before")
    source_pids = [
        int((cluster.cluster_directory / f"nodes/provider-{index}/node.pid").read_text().split()[0])
        for index in range(3)
    ]
    # Pausing the sources for 2 s replaces the copy time of a large bucket.
    for pid in source_pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        cluster.run_command("migrate", "--to", cluster.join_provider_ids(0, 3, 4), "--no-wait")
        time.sleep(0.5)
        for name in () if IS_CONTROL else ("provider-3", "provider-4"):
            proxies[name].close_connections()
        time.sleep(1.5)
    finally:
        for pid in source_pids:
            os.kill(pid, signal.SIGCONT)
    time.sleep(6)
    result = cluster.run_command("append", "-", "--timeout", "50s", stdin=b"after", check=False)
    is_activated = cluster.run_command("continuity", 1, check=False).returncode == 0
    return (
        int(result.returncode != 0),
        f"epoch 1 activated: {is_activated}; with all five providers running and connected, `append` exited {result.returncode} {result.stderr.decode()[:420]}",
    )


run_main(run_test)
