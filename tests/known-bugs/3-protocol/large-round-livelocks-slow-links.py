"""W5, W6: a bucket saves writes after one 12 MiB `put` over peer links of 625 KB/s. CONTROL=1 puts 1 MiB over the same links."""

import os
import time

from harness.links import IS_CONTROL, RateLimiter, insert_proxy, run_main


def run_test(cluster):
    cluster.start_cluster("--providers", 3, "--ledger-nodes", 1)
    limiters = [RateLimiter() for _ in range(6)]
    for index in range(3):
        insert_proxy(cluster, f"provider-{index}", *limiters[2 * index : 2 * index + 2])
    # The second restart replaces the links that were opened to the previously registered addresses.
    for _ in range(2):
        cluster.run_cluster_command("down")
        cluster.start_cluster()
        time.sleep(2)
    cluster.run_command("init")
    for limiter in limiters:
        limiter.bytes_per_second = 625_000
    cluster.run_command("append", "-", stdin=b"before")
    (cluster.directory / "file").write_bytes(os.urandom((1 if IS_CONTROL else 12) << 20))
    start_time = time.monotonic()
    put_exit_code = cluster.run_command("put", "file", check=False).returncode
    put_duration = time.monotonic() - start_time
    while (
        result := cluster.run_command("append", "-", stdin=b"after", check=False)
    ).returncode and time.monotonic() < start_time + 90:
        pass
    verdict_count = sum(
        cause["count"]
        for provider in cluster.run_json("providers")["providers"]
        for cause in provider["faults"]["causes"]
    )
    summary = f"`put` exited {put_exit_code} after {put_duration:.0f} s; at {time.monotonic() - start_time:.0f} s a 5-byte append exited {result.returncode}; peers exchanged {sum(limiter.byte_count for limiter in limiters) >> 20} MiB; {verdict_count} verdicts"
    return int(result.returncode != 0), f"{summary} {result.stderr.decode()[:250]}"


run_main(run_test)
