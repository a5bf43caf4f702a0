"""All ledger machines reboot with clocks far ahead. That must neither pay out a bucket's escrow nor let it be pruned.

It needs faketime and user namespaces. The bucket is paid for 365 days, and a grace period of 10 s stands for 30 days. CONTROL=1 omits the error.
With KEEPS_ERROR=1 the clocks stay wrong for the whole grace period.
"""

import os
import subprocess
import time

from harness.clocks import start_after_reboot
from harness.migration import IS_CONTROL, Cluster, run_main, wait_until


def run_test():
    with Cluster(
        provider_count=3, ledger_count=3, market={"grace_period_ms": 10_000, "billing_period_ms": 1000}
    ) as cluster:
        offset_file = cluster.directory / "offset"
        offset_file.write_text("+0\n")
        library = subprocess.run(
            ["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], check=True, capture_output=True, text=True
        ).stdout.strip()
        environment = {
            "LD_PRELOAD": library,
            "FAKETIME_TIMESTAMP_FILE": str(offset_file),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        }
        cluster.kill_nodes("ledger-0", "ledger-1")
        cluster.start_nodes("ledger-0", "ledger-1", environment=environment)
        cluster.get_json("owner", "init")
        cluster.get_json("owner", "fund", "--term", "365d")
        cluster.get_json("owner", "append", "-", stdin=b"first")

        def get_escrow():
            return float(cluster.get_json("owner", "status")["escrow"])

        escrow_before = get_escrow()
        offset_file.write_text("+0\n" if IS_CONTROL else "+400d\n")
        cluster.kill_nodes("ledger-0", "ledger-1", "ledger-2")
        start_after_reboot(cluster, "ledger-0", "ledger-1", "ledger-2", environment=environment)
        time.sleep(5)
        if os.environ.get("KEEPS_ERROR") != "1":
            offset_file.write_text("+0\n")
        escrow_after = get_escrow()

        def prune_buckets():
            return cluster.get_json("operator", "provider", "prune", "--config", cluster.get_config(0))["buckets"]

        start = time.time()
        if wait_until(prune_buckets, 30, 1):
            print(f"`provider prune` deleted the bucket after {time.time() - start:.0f} s")
            time.sleep(2)
        result = cluster.run_command("owner", "read", 0)
        is_correct = result.stdout == b"first" and escrow_after > escrow_before / 2
        return is_correct, f"escrow {escrow_before} -> {escrow_after}; `read 0` {cluster.describe_result(result)[:120]}"


run_main(run_test)
