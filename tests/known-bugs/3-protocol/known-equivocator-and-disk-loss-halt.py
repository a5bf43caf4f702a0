"""B18, O1: every bucket saves again after one primary has equivocated while another lost its disk. CONTROL=1 omits the equivocation."""

import json
import os
import shutil
import signal
import subprocess
import time

from harness.links import IS_CONTROL, run_main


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


def run_test(cluster):
    cluster.start_cluster("--providers", 3, "--ledger-nodes", 1, "--window", "1s")
    cluster.run_cluster_command("stop", "provider-0")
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
        command = ["known-equivocator-and-disk-loss-halt", cluster.network]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as load:
            if (line := load.stdout.readline().strip()) != "ready":
                raise RuntimeError(line)
            print("start", file=load.stdin, flush=True)
            write_behavior(fault_directory, "Honest" if IS_CONTROL else "Equivocate")
            deadline = time.monotonic() + 20
            while time.monotonic() < deadline:
                time.sleep(2)
                os.kill(int((node_directory / "provider-1/node.pid").read_text().split()[0]), signal.SIGKILL)
                time.sleep(0.2)
                shutil.rmtree(node_directory / "provider-1/data")
                cluster.run_cluster_command("start", "provider-1")
            write_behavior(fault_directory, "Honest")
            output = load.communicate(timeout=90)[0]
    finally:
        equivocator.kill()
        equivocator.wait()
    return load.returncode if load.returncode in (0, 1) else 2, output


run_main(run_test)
