"""`rm` and `grant` must work in a full bucket while one primary is cut off from the other nodes.

Clients still reach that primary. It needs root and nftables. CONTROL=1 kills it instead.
"""

import os
import signal
import subprocess
import sys
import time

from harness.migration import IS_CONTROL, Cluster, run_main

NODE_GROUP_ID, ISOLATED_GROUP_ID = 54321, 54322
QUOTA_BYTES = 1 << 20


def isolate_provider(cluster):
    port = cluster.nodes["provider-0"]["address"].rsplit(":", 1)[1]
    ports = ", ".join(node["address"].rsplit(":", 1)[1] for node in cluster.nodes.values())
    rules = (
        f"meta skgid {ISOLATED_GROUP_ID} tcp dport {{ {ports} }} reject with tcp reset; "
        f"meta skgid {NODE_GROUP_ID} tcp dport {port} reject with tcp reset;"
    )
    table = f"table inet test {{ chain output {{ type filter hook output priority 0; {rules} }}\n}}"
    subprocess.run(["nft", "-f", "-"], input=table.encode(), check=True)


def fill_bucket(cluster):
    """Appends blobs until less than 100 bytes of the quota are free."""
    while (free_bytes := QUOTA_BYTES - cluster.get_json("owner", "status")["checkpoint"]["live_byte_count"]) >= 100:
        cluster.get_json("owner", "append", "-", stdin=os.urandom(max(1, free_bytes * 9 // 10 - 100)))


def run_test():
    market = {"initial_plan": {"quota_bytes": QUOTA_BYTES, "monthly_write_bytes": 1 << 30}}
    with Cluster(provider_count=3, market=market) as cluster:
        cluster.kill_nodes(0, 1, 2, signal_number=signal.SIGTERM)
        cluster.start_nodes(0, group=ISOLATED_GROUP_ID)
        cluster.start_nodes(1, 2, group=NODE_GROUP_ID)
        cluster.get_json("owner", "init")
        cluster.get_json("owner", "put", "-", "large", stdin=os.urandom(500_000))
        guest_key = next(iter(cluster.get_json("guest", "key").values()))
        if IS_CONTROL:
            cluster.kill_nodes(0)
        else:
            isolate_provider(cluster)
        time.sleep(10)
        fill_bucket(cluster)
        failures = []
        for arguments in [("grant", guest_key)] + [("rm", "large")] * 3:
            result = cluster.run_command("owner", *arguments)
            print(arguments[0], cluster.describe_result(result)[:300])
            if result.returncode != 0:
                failures.append(f"{arguments[0]} gave {cluster.describe_result(result)}")
            elif arguments[0] == "rm":
                break
        return not failures, f"{len(failures)} commands failed beside a quorum: {failures[-1:]}"


if os.environ.get("HAS_NETWORK_NAMESPACE") != "1":
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"HAS_NETWORK_NAMESPACE": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
run_main(run_test)
