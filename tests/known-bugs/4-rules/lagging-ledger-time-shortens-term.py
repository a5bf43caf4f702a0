"""Every machine is off for 20 days. Afterwards `fund --term 40d` must pay until 40 days from now.

It needs faketime and user namespaces. All clocks agree. CONTROL=1 makes the outage 2 days.
"""

import subprocess
import time

from harness.clocks import start_after_reboot
from harness.migration import IS_CONTROL, Cluster, run_main


def run_test():
    with Cluster(provider_count=3) as cluster:
        cluster.get_json("owner", "init")
        cluster.kill_nodes(*cluster.nodes)
        library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
        outage_days = 2 if IS_CONTROL else 20
        cluster.environment |= {
            "LD_PRELOAD": library,
            "FAKETIME": f"+{outage_days}d",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        }
        start_after_reboot(cluster, *cluster.nodes)
        paid_until_ms = cluster.get_json("owner", "fund", "--term", "40d")["limits"]["paid_until_ms"]
        term_days = (paid_until_ms / 1000 - time.time()) / 86400 - outage_days
        return term_days > 39, f"the term ends in {term_days:.0f} days"


run_main(run_test)
