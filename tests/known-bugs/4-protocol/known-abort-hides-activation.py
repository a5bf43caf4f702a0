"""A former primary that is not released must learn of the activation from a pruned feed, also after a later abort.

The joining primary drops its blobs, which postpones the release. CONTROL=1 omits the aborted migration.
"""

import json
import shutil
import signal
import time

from harness.migration import IS_CONTROL, Cluster, run_main, wait_until


def start_discarding_provider(cluster, index, parts_per_million):
    directory = cluster.directory / f"faults-{index}"
    for name in ("undo", "statements"):
        (directory / name).mkdir(parents=True)
    (directory / "setup.json").write_text(json.dumps({"is_target": True, "provider_index": index}))
    flags = [
        "is_outsourcing",
        "is_inbound_blocked",
        "is_outbound_blocked",
        "is_disk_full",
        "is_sync_failing",
        "is_sync_skipped",
    ]
    discard = {"parts_per_million": parts_per_million, "is_oldest_first": False}
    (directory / "state.json").write_text(
        json.dumps(
            {
                "behavior": "Honest",
                "discard": discard,
                "clock_offset_ms": 0,
                "delay_ms": 0,
                **dict.fromkeys(flags, False),
            }
        )
    )
    cluster.start_nodes(index, executable="bucketlog-bench", arguments=["--fault-directory", directory])


def run_test():
    ledger_settings = 'snapshot_interval_bytes = 1024\nhistory_retention = "2s"'
    with Cluster(
        provider_count=5, ledger_settings=ledger_settings, provider_settings="audit_samples_per_second = 0"
    ) as cluster:
        cluster.get_json("owner", "init", "--providers", cluster.join_ids(0, 1, 2))
        cluster.get_json("owner", "append", "-", stdin=b"first")
        for profile in ("stale-reader", "stale-writer"):
            shutil.copytree(cluster.directory / "owner", cluster.directory / profile)
        cluster.kill_nodes(3)
        cluster.get_json("owner", "migrate", "--to", cluster.join_ids(1, 2, 3), "--no-wait")
        time.sleep(1.5)
        cluster.kill_nodes(0, signal_number=signal.SIGTERM)
        start_discarding_provider(cluster, 3, 1_000_000)
        if not wait_until(lambda: cluster.get_json("owner", "head")["epoch"] == 1, 30):
            raise RuntimeError("epoch 1 is not active after 30 s")
        if not IS_CONTROL:
            cluster.kill_nodes(4)
            cluster.get_json("owner", "migrate", "--to", cluster.join_ids(1, 2, 4), "--no-wait")
            cluster.get_json("owner", "migrate", "--cancel")
        time.sleep(3)
        cluster.wait_for_pruning()
        # A restart from a snapshot empties the ledger's cache of recent records.
        cluster.kill_nodes("ledger-0", signal_number=signal.SIGTERM)
        cluster.start_nodes("ledger-0")
        time.sleep(3)
        cluster.start_nodes(0)
        time.sleep(15)
        result = cluster.run_command("stale-reader", "read", 0, "--provider", cluster.ids[0])
        print(
            "a stale device's append exits",
            cluster.run_command("stale-writer", "append", "-", stdin=b"second").returncode,
        )
        return result.returncode != 0, f"a read from the former primary: {cluster.describe_result(result)}"


run_main(run_test)
