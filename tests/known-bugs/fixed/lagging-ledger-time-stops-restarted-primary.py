"""Every machine is off for 5 days. Afterwards a bucket must survive the restart of one primary in a ledger outage.

It needs faketime and user namespaces. All clocks agree. CONTROL=1 makes the first outage 2 days.
"""

import subprocess
import time

from harness.clocks import start_after_reboot
from harness.migration import IS_CONTROL, Cluster, run_main


def run_test():
    with Cluster(provider_count=3) as cluster:
        cluster.get_json("owner", "init")
        cluster.get_json("owner", "append", "-", stdin=b"first")
        cluster.kill_nodes(*cluster.nodes)
        library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
        offset = "+2d" if IS_CONTROL else "+5d"
        cluster.environment |= {"LD_PRELOAD": library, "FAKETIME": offset, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
        start_after_reboot(cluster, *cluster.nodes)
        time.sleep(10)
        cluster.get_json("owner", "append", "-", stdin=b"second")
        cluster.kill_nodes("ledger-0")
        cluster.kill_nodes(0)
        cluster.start_nodes(0, should_wait=False)
        result = cluster.run_command("owner", "--timeout", "30s", "append", "-", stdin=b"third")
        health = " ".join(cluster.fetch_page(0, "/health")[1].split())
        return result.returncode == 0, f"`append` {cluster.describe_result(result)[:200]}; /health: {health}"


run_main(run_test)
