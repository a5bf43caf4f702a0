"""M12, O1: a copy of 8 MiB finishes over a link of 300 KB/s, which needs 28 s. CONTROL=1 uses 4 MB/s."""

import os
import time

from harness.links import IS_CONTROL, RateLimiter, insert_proxy, run_main


def run_test(cluster):
    cluster.start_cluster("--providers", 4, "--ledger-nodes", 1)
    limiter = RateLimiter()
    for index in range(3):
        insert_proxy(cluster, f"provider-{index}", RateLimiter(), limiter)
    # The second restart replaces the links that were opened to the previously registered addresses.
    for _ in range(2):
        cluster.run_cluster_command("down")
        cluster.start_cluster()
        time.sleep(2)
    cluster.run_command("init", "--providers", cluster.join_provider_ids(0, 1, 2))
    for _ in range(32):
        cluster.run_command("append", "-", stdin=os.urandom(256 << 10))
    limiter.bytes_per_second, start_time = 4_000_000 if IS_CONTROL else 300_000, time.monotonic()
    cluster.run_command("migrate", "--to", cluster.join_provider_ids(0, 1, 3), "--no-wait")
    while (duration := time.monotonic() - start_time) < 85:
        if cluster.run_json("head")["epoch"] > 0:
            return 0, f"8 MiB migrated in {duration:.0f} s at {limiter.bytes_per_second} B/s"
        time.sleep(2)
    return (
        1,
        f"8 MiB did not migrate in {duration:.0f} s at {limiter.bytes_per_second} B/s, although the sources sent {limiter.byte_count >> 20} MiB",
    )


run_main(run_test)
