"""Every bucket saves again after one primary has equivocated while another lost its disk. CONTROL=1 omits the equivocation."""

# Race: the disk must be lost after its vote has decided a proposal, and before the third primary has requested that.

import json
import os
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import compress

from harness.links import IS_CONTROL, run_main

BUCKET_COUNT = 24


def write_behavior(fault_directory, behavior):
    flags = [
        "is_outsourcing",
        "is_inbound_blocked",
        "is_outbound_blocked",
        "is_disk_full",
        "is_sync_failing",
        "is_sync_skipped",
    ]
    state = dict(
        behavior=behavior,
        discard=None,
        clock_offset_ms=0,
        delay_ms=0,
        pause_request=None,
        **dict.fromkeys(flags, False),
    )
    (fault_directory / "state.tmp").write_text(json.dumps(state))
    (fault_directory / "state.tmp").rename(fault_directory / "state.json")


def append_until(cluster, profile, is_finished):
    """Returns the saved blobs by sequence number."""
    blobs = {}
    while not is_finished.is_set():
        blob = os.urandom(100)
        result = cluster.run_command("--json", "append", "-", profile=profile, stdin=blob, check=False)
        if result.returncode == 0:
            blobs[json.loads(result.stdout)["sequence"]] = blob
    return blobs


def is_halted(cluster, profile):
    result = cluster.run_command("--timeout", "40s", "append", "-", profile=profile, stdin=b"after", check=False)
    return result.returncode != 0


def check_salvage(cluster, profile, blobs):
    cluster.run_command("export", f"{profile}.archive", "--salvage", "--allow-missing", profile=profile)
    cluster.run_command("import", f"{profile}.archive", "--roll-back", profile=profile)
    for sequence, blob in blobs.items():
        if cluster.run_command("read", sequence, profile=profile).stdout != blob:
            raise RuntimeError(f"entry {sequence} of {profile} differs after the salvage")
    cluster.run_command("append", "-", profile=profile, stdin=b"restored")


def run_test(cluster):
    # The imports need a fourth provider, because the equivocator is evicted.
    cluster.start_cluster("--providers", 4, "--ledger-nodes", 1, "--window", "1s")
    for name in ("provider-0", "provider-3"):
        cluster.run_cluster_command("stop", name)
    fault_directory, node_directory = cluster.directory / "faults", cluster.cluster_directory / "nodes"
    for name in ("undo", "statements"):
        (fault_directory / name).mkdir(parents=True)
    (fault_directory / "setup.json").write_text(
        json.dumps(dict(tracked_directory=None, relayed_port=None, is_target=True, provider_index=0))
    )
    write_behavior(fault_directory, "Honest")
    command = [
        "bucketlog-bench",
        "provider",
        "run",
        "--config",
        node_directory / "provider-0/provider.toml",
        "--fault-directory",
        fault_directory,
    ]
    equivocator = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        time.sleep(2)
        profiles, is_finished = [f"user-{index}" for index in range(BUCKET_COUNT)], threading.Event()
        for profile in profiles:
            cluster.run_command("init", "--providers", cluster.join_provider_ids(0, 1, 2), profile=profile)
        with ThreadPoolExecutor(BUCKET_COUNT) as executor:
            loads = executor.map(lambda profile: append_until(cluster, profile, is_finished), profiles)
            try:
                write_behavior(fault_directory, "Honest" if IS_CONTROL else "Equivocate")
                deadline = time.monotonic() + 20
                while time.monotonic() < deadline:
                    time.sleep(2)
                    os.kill(int((node_directory / "provider-1/node.pid").read_text().split()[0]), signal.SIGKILL)
                    time.sleep(0.2)
                    shutil.rmtree(node_directory / "provider-1/data")
                    cluster.run_cluster_command("start", "provider-1")
                write_behavior(fault_directory, "Honest")
            finally:
                is_finished.set()
            saved_blobs = dict(zip(profiles, loads, strict=True))
            halted = list(compress(profiles, executor.map(lambda profile: is_halted(cluster, profile), profiles)))
            cluster.run_cluster_command("start", "provider-3")
            list(executor.map(lambda profile: check_salvage(cluster, profile, saved_blobs[profile]), halted))
    finally:
        equivocator.kill()
        equivocator.wait()
    saved_count = sum(len(saved_blobs[profile]) for profile in halted)
    return int(
        bool(halted)
    ), f"{len(halted)} of {BUCKET_COUNT} buckets halted; salvages restored their {saved_count} saved writes"


run_main(run_test)
