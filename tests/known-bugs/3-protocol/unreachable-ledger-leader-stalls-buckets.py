"""W5: three healthy primaries save writes while they cannot reach the ledger's leader. CONTROL=1 cuts all five ledger nodes."""

import json
import subprocess
import time
import urllib.request

from harness.links import IS_CONTROL, Proxy, run_main


def fetch_page(node, path):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return opener.open(f"http://{node['http_address']}{path}", timeout=5).read().decode()


def run_test(cluster):
    cluster.start_cluster("--providers", 3, "--window", "2s")
    cluster.run_cluster_command("down")
    # Only the providers use the proxies. Ledger nodes and clients keep the original addresses.
    genesis = json.loads(cluster.network.read_text())
    proxies = [Proxy(node["address"]) for node in genesis["ledger_nodes"]]
    for node, proxy in zip(genesis["ledger_nodes"], proxies, strict=False):
        node["address"] = proxy.address
    (cluster.cluster_directory / "proxied.json").write_text(json.dumps(genesis))
    for path in cluster.cluster_directory.glob("nodes/*/provider.toml"):
        path.write_text(path.read_text().replace("network.json", "proxied.json"))
    cluster.start_cluster()
    command = ["unreachable-ledger-leader-stalls-buckets", cluster.network]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as load:
        if (line := load.stdout.readline().strip()) != "ready":
            raise RuntimeError(line)
        ledger_nodes = [cluster.nodes[f"ledger-{index}"] for index in range(5)]
        leader_index = next(
            index for index, node in enumerate(ledger_nodes) if "ledger_is_leader 1\n" in fetch_page(node, "/metrics")
        )
        for proxy in proxies if IS_CONTROL else [proxies[leader_index]]:
            proxy.close_connections()
        # No round is open when the partition starts, or for 10 s afterwards.
        time.sleep(10)
        output = load.communicate("start\n", timeout=90)[0]
    healthy_count = sum(fetch_page(node, "/health") is not None for node in ledger_nodes)
    return load.returncode if load.returncode in (0, 1) else 2, f"{output}; {healthy_count} ledger nodes report healthy"


run_main(run_test)
