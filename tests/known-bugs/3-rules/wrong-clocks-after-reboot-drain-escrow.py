"""All ledger machines reboot with clocks that are 2 days ahead. The escrow must not pay for that time.

It needs faketime and user namespaces. CONTROL=1 omits the reboot.
"""

import subprocess
import time

from harness.clocks import start_after_reboot
from harness.migration import IS_CONTROL, Cluster, run_main


def run_test():
    with Cluster(provider_count=3) as cluster:
        library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
        environment = {"LD_PRELOAD": library, "FAKETIME": "+2d", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
        cluster.get_json("owner", "init")
        escrow_before = float(cluster.get_json("owner", "status")["escrow"])
        cluster.kill_nodes("ledger-0")
        if IS_CONTROL:
            cluster.start_nodes("ledger-0", environment=environment)
        else:
            start_after_reboot(cluster, "ledger-0", environment=environment)
        time.sleep(3)
        escrow_after = float(cluster.get_json("owner", "status")["escrow"])
        return escrow_after > escrow_before * 29 / 30, f"escrow {escrow_before} -> {escrow_after}"


run_main(run_test)
