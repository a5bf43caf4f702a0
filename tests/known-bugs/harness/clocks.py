"""Late saves after an outage in which the ledger's clock is corrected."""

import json
import shlex
import signal
import subprocess
import time
import uuid

from harness.migration import Cluster


def restart_with_offset(cluster, offset, *nodes):
    library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    environment = {"LD_PRELOAD": library, "FAKETIME": offset, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    cluster.kill_nodes(*nodes)
    cluster.start_nodes(*nodes, environment=environment)


def check_receipt_after_outage(clock_error_s, trigger):
    """The ledger's clock is `clock_error_s` ahead, and is corrected during an outage of 40 s."""
    with Cluster(provider_count=3) as cluster:
        restart_with_offset(cluster, f"+{clock_error_s}", "ledger-0")
        if trigger == "fast":
            restart_with_offset(cluster, "+20m", 0, 1, 2)
        cluster.get_json("owner", "init")
        time.sleep(5)
        paused = range(3) if trigger == "pause" else ()
        cluster.send_signal(signal.SIGSTOP, *paused)
        cluster.kill_nodes("ledger-0")
        stop_time_ms = (time.time() + clock_error_s) * 1000
        time.sleep(40)
        cluster.start_nodes("ledger-0")
        cluster.send_signal(signal.SIGCONT, *paused)
        time.sleep(1)

        path = cluster.directory / "receipt.json"
        while not path.exists():
            cluster.get_json("owner", "append", "-", "--receipt", path, stdin=b"first")
        leader = cluster.ids.index(json.loads(path.read_text())["receipt"]["proposal"]["proposer"])
        path.unlink()
        followers = [index for index in range(3) if index != leader]
        cluster.send_signal(signal.SIGSTOP, *followers)
        result = cluster.run_command("owner", "--timeout", "2s", "append", "-", "--receipt", path, stdin=b"late")
        assert result.returncode == 4 and path.exists(), f"no receipt: {cluster.describe_result(result)}"
        receipt_time_ms = json.loads(path.read_text())["receipt"]["proposal"]["time_ms"]
        time.sleep(38)
        cluster.send_signal(signal.SIGCONT, *followers)
        time.sleep(8)
        result = cluster.get_json("owner", "dispute")
        offset = (receipt_time_ms - stop_time_ms) / 1000
        message = f"receipt dated {offset:.0f} s after ledger time stopped; the entry was unsaved for 40 s of ledger uptime; `dispute` gives {result}"
        return len(result["evidence"]) == 1, message


def start_after_reboot(cluster, *nodes, environment=None):
    """Starts `nodes` in mount namespaces of their own, in which the kernel's boot ID is a new one."""
    boot_id_path, executable = cluster.directory / "boot_id", cluster.directory / "run-after-reboot"
    boot_id_path.write_text(f"{uuid.uuid4()}\n")
    script = f'mount --bind {boot_id_path} /proc/sys/kernel/random/boot_id && exec bucketlog "$@"'
    executable.write_text(f'#!/bin/sh\nexec unshare --map-root-user --mount sh -c {shlex.quote(script)} sh "$@"\n')
    executable.chmod(0o755)
    cluster.start_nodes(*nodes, executable=executable, environment=environment)
