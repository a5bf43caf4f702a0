"""After `fund` has raised the quota, primaries whose feed is known to lag must not refuse a write as final.

They are cut off from the ledger, which the client still reaches. It needs root and nftables. CONTROL=1 cuts nothing.
"""

import os
import signal
import subprocess
import sys

from harness.migration import IS_CONTROL, Cluster, run_main, wait_until

PROVIDER_GROUP_ID = 54321


def run_test():
    market = {"initial_plan": {"quota_bytes": 1 << 20, "monthly_write_bytes": 1 << 30}}
    with Cluster(provider_count=3, market=market) as cluster:
        cluster.kill_nodes(0, 1, 2, signal_number=signal.SIGTERM)
        cluster.start_nodes(0, 1, 2, group=PROVIDER_GROUP_ID)
        cluster.get_json("owner", "init")
        cluster.get_json("owner", "append", "-", stdin=os.urandom(900_000))
        if not IS_CONTROL:
            port = cluster.nodes["ledger-0"]["address"].rsplit(":", 1)[1]
            rule = f"meta skgid {PROVIDER_GROUP_ID} tcp dport {port} reject with tcp reset"
            table = f"table inet test {{ chain output {{ type filter hook output priority 0; {rule}; }}\n}}"
            subprocess.run(["nft", "-f", "-"], input=table.encode(), check=True)
            if not wait_until(
                lambda: all(cluster.read_metric(index, "ledger_feed_current") == 0 for index in range(3)), 40
            ):
                raise RuntimeError("ledger_feed_current is not 0 after 40 s")
        cluster.get_json("owner", "fund", "--quota", "1GiB")
        result = cluster.run_command("owner", "append", "-", stdin=os.urandom(900_000))
        return result.returncode in (0, 4), f"fund exited 0, and append then gave {cluster.describe_result(result)}"


if os.environ.get("HAS_NETWORK_NAMESPACE") != "1":
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"HAS_NETWORK_NAMESPACE": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
run_main(run_test)
