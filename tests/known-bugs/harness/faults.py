"""Faulty providers for a `harness.migration.Cluster`."""

import json

FLAGS = [
    "is_inbound_blocked",
    "is_outbound_blocked",
    "is_disk_full",
    "is_sync_failing",
    "is_sync_skipped",
]


def start_discarding_provider(cluster, index, behavior, is_outsourcing=False, group=None):
    """Restarts provider `index` as bucketlog-bench with `behavior`, and without any blob."""
    fault_directory = cluster.directory / "faults"
    for name in ("undo", "statements"):
        (fault_directory / name).mkdir(parents=True)
    setup = dict(tracked_directory=None, relayed_port=None, is_target=True, provider_index=index)
    discard = dict(parts_per_million=1_000_000, is_oldest_first=False)
    state = dict(behavior=behavior, discard=discard, clock_offset_ms=0, delay_ms=0, pause_request=None)
    state["is_outsourcing"] = is_outsourcing
    (fault_directory / "setup.json").write_text(json.dumps(setup))
    (fault_directory / "state.json").write_text(json.dumps(state | dict.fromkeys(FLAGS, False)))
    cluster.kill_nodes(index)
    cluster.start_nodes(
        index, executable="bucketlog-bench", arguments=("--fault-directory", fault_directory), group=group
    )
