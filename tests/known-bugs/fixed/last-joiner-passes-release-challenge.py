"""A joining primary that fetches every blob on demand must not pass its release challenge, even if it confirms its copy last.

CONTROL=1 does not pause it.
"""

import json
import os
import signal
import threading
import time

from harness.migration import IS_CONTROL, Cluster, run_main

FLAGS = ["is_inbound_blocked", "is_outbound_blocked", "is_disk_full", "is_sync_failing", "is_sync_skipped"]


def start_outsourcer(cluster, index):
    fault_directory = cluster.directory / "faults"
    for name in ("undo", "statements"):
        (fault_directory / name).mkdir(parents=True)
    setup = dict(tracked_directory=None, relayed_port=None, is_target=True, provider_index=index)
    state = dict(
        behavior="Honest", is_outsourcing=True, discard=None, clock_offset_ms=0, delay_ms=0, pause_request=None
    )
    (fault_directory / "setup.json").write_text(json.dumps(setup))
    (fault_directory / "state.json").write_text(json.dumps(state | dict.fromkeys(FLAGS, False)))
    cluster.kill_nodes(index)
    cluster.start_nodes(index, executable="bucketlog-bench", arguments=("--fault-directory", fault_directory))


def run_test():
    with Cluster(provider_count=6) as cluster:
        start_outsourcer(cluster, 3)
        profiles = [f"owner-{index}" for index in range(4)]
        for profile in profiles:
            cluster.get_json(profile, "init", "--providers", cluster.join_ids(0, 1, 2))
            # Until it confirms its copy, it may fetch the blobs that its peers audit, and it keeps them for a second.
            # They must be too few to answer the challenge.
            for _ in range(40):
                cluster.get_json(profile, "append", "-", stdin=os.urandom(50_000))
        time.sleep(15)
        initial_bytes = cluster.read_metric(0, r"\w*blob_bytes")
        for profile in profiles:
            thread = threading.Thread(
                target=cluster.get_json, args=(profile, "migrate", "--to", cluster.join_ids(3, 4, 5))
            )
            thread.start()
            while thread.is_alive() and not IS_CONTROL:
                cluster.send_signal(signal.SIGSTOP, 3)
                time.sleep(0.3)
                cluster.send_signal(signal.SIGCONT, 3)
                time.sleep(0.0001)
            thread.join()
            time.sleep(2)
        time.sleep(10)
        passed_count = cluster.read_metric(3, "answered_challenges_total")
        final_bytes = cluster.read_metric(0, r"\w*blob_bytes")
        return (
            final_bytes >= initial_bytes,
            f"{passed_count} challenges answered; a former primary holds {final_bytes} of {initial_bytes} bytes",
        )


run_main(run_test)
