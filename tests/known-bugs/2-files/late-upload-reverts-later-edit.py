"""The upload of an interrupted `sync` must not revert a later edit or restore a deleted file when it is saved late.

CONTROL=1 resumes all providers before the second `sync`.
"""

import json
import os
import signal
import subprocess
import sys
import time

from harness.files import (
    IS_CONTROL,
    create_devices,
    main,
    write_file,
)


def run_attempt(root, provider_pids, attempt):
    """Uses a new bucket, because the slow provider must be the one that receives the append."""
    (device,) = create_devices(root, f"laptop-{attempt}")
    remote, directory = f"notes-{attempt}", root / f"notes-{attempt}"
    write_file(directory / "plan.md", b"original\n")
    device.run_json("sync", directory, remote)
    with (directory / "sparse.img").open("wb") as file:
        file.truncate(1 << 30)
    device.run_json("sync", directory, remote)
    # Hashing the recently changed sparse.img separates the first request of `sync` from its append.
    os.utime(directory / "sparse.img")
    start_time = time.monotonic()
    device.run_json("sync", directory, remote)
    duration = time.monotonic() - start_time

    os.utime(directory / "sparse.img")
    write_file(directory / "plan.md", b"first edit\n")
    write_file(directory / "deleted.md", b"")
    process = device.start_command("sync", directory, remote)
    slow_pid = None if IS_CONTROL else provider_pids[attempt % 3]
    try:
        time.sleep(duration / 2)
        for pid in provider_pids:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(duration + 0.2)
        process.send_signal(signal.SIGINT)
        process.communicate()
        for pid in set(provider_pids) - {slow_pid}:
            os.kill(pid, signal.SIGCONT)
        time.sleep(1)
        write_file(directory / "plan.md", b"second edit\n")
        (directory / "deleted.md").unlink()
        device.run_json("sync", directory, remote)
    finally:
        for pid in provider_pids:
            os.kill(pid, signal.SIGCONT)
    time.sleep(2)

    result = device.run_command("sync", directory, remote)
    print(f"attempt {attempt}: {result.stdout.decode()}")
    violations, contents = [], (directory / "plan.md").read_bytes()
    if contents != b"second edit\n":
        violations.append(f"the confirmed second edit was reverted to {contents!r}")
    if (directory / "deleted.md").exists():
        violations.append("deleted.md was restored")
    return violations


def run_scenario(root):
    status = subprocess.check_output(["bucketlog", "--json", "cluster", "status", "--dir", root / "cluster"])
    provider_pids = [node["pid"] for node in json.loads(status)["nodes"] if node["role"] == "provider"]
    for attempt in range(8 if IS_CONTROL else 20):
        if violations := run_attempt(root, provider_pids, attempt):
            return violations
    return []


if __name__ == "__main__":
    sys.exit(main(run_scenario))
