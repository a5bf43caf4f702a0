"""A provider that has dropped every blob must not escape its running challenges, and keep its stake, by `provider exit`.

It is bucketlog-bench with `discard`. The genesis file shortens the delays before a slash. CONTROL=1 omits the exit.
"""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.migration import IS_CONTROL, Cluster, run_main, wait_until

FLAGS = [
    "is_outsourcing",
    "is_inbound_blocked",
    "is_outbound_blocked",
    "is_disk_full",
    "is_sync_failing",
    "is_sync_skipped",
]


def start_discarding_provider(cluster, index):
    fault_directory = cluster.directory / "faults"
    for name in ("undo", "statements"):
        (fault_directory / name).mkdir(parents=True)
    setup = dict(tracked_directory=None, relayed_port=None, is_target=True, provider_index=index)
    discard = dict(parts_per_million=1_000_000, is_oldest_first=False)
    state = dict(behavior="Honest", discard=discard, clock_offset_ms=0, delay_ms=0, pause_request=None)
    (fault_directory / "setup.json").write_text(json.dumps(setup))
    (fault_directory / "state.json").write_text(json.dumps(state | dict.fromkeys(FLAGS, False)))
    cluster.kill_nodes(index)
    cluster.start_nodes(index, executable="bucketlog-bench", arguments=("--fault-directory", fault_directory))


def run_test():
    market = dict(repair_delay_ms=35_000, unbonding_period_ms=30_000)
    with Cluster(provider_count=4, market=market) as cluster, ThreadPoolExecutor() as executor:
        cluster.get_json("owner", "init", "--providers", cluster.join_ids(0, 1, 2))
        for _ in range(20):
            cluster.get_json("owner", "append", "-", stdin=os.urandom(50_000))
        time.sleep(1)
        start_discarding_provider(cluster, 0)
        audit = executor.submit(cluster.run_command, "owner", "audit")
        log_files = [cluster.get_directory(index) / "node.log" for index in (1, 2)]
        assert wait_until(lambda: any("is_liable=true" in path.read_text() for path in log_files), 30)
        time.sleep(15)
        options = ("--config", cluster.get_config(0))
        if not IS_CONTROL:
            cluster.get_json("operator", "provider", "exit", *options)
        print("audit:", cluster.describe_result(audit.result()))
        time.sleep(50)
        print("unstake:", cluster.describe_result(cluster.run_command("operator", "provider", "unstake", *options)))
        listings = cluster.get_json("owner", "providers")["providers"]
        listing = next(item for item in listings if item["id"] == cluster.ids[0])
        summary = {key: listing[key] for key in ("status", "faults", "finances")}
        return bool(listing["faults"]["causes"]), f"audit exited {audit.result().returncode}; {summary}"


run_main(run_test)
