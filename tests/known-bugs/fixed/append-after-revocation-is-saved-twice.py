"""An `append` reaches one primary, which is then paused. After `revoke`, the advised repetition must leave one copy.

CONTROL=1 revokes no key.
"""

import os
import signal
import subprocess
import time

from harness.archives import IS_CONTROL, PROCESSES, ROOT, Cluster, Device, main

SAVE_TIMEOUT_SECONDS = 40
MAX_ATTEMPT_COUNT = 6


def read_blobs(device):
    sequences = range(device.run_json("head")["size"])
    return [device.run_command("read", sequence, check=False).stdout for sequence in sequences]


def count_copies(cluster, owner):
    """Returns how often the log has the appended bytes, or None if the only running primary issued no receipt."""
    key = Device(cluster, "guest").run_json("key")["key"]
    owner.run_command("grant", key)
    owner.run_command("append", "-", stdin="first")
    (ROOT / "note").write_bytes(b"note")
    others = [node["name"] for node in cluster.run_command("status")["nodes"] if node["role"] == "provider"]
    holder_pid, other_pids = cluster.get_pid(others.pop()), [cluster.get_pid(name) for name in others]

    # The delay separates storing the encrypted write from submitting it.
    tracer = ["strace", "-f", "-o", os.devnull, "-e", "trace=fsync", "-e", "inject=fsync:delay_exit=1000000"]
    PROCESSES.append(
        subprocess.Popen([*tracer, "bucketlog", *owner.options, "append", "note", "--timeout", "6s"], cwd=ROOT)
    )
    while PROCESSES[-1].poll() is None and not any(owner.options[-1].glob("networks/*/unconfirmed/[!.]*")):
        time.sleep(0.01)
    for pid in other_pids:
        os.kill(pid, signal.SIGSTOP)
    exit_code = PROCESSES[-1].wait()
    # The proposal in their sockets is lost.
    for pid in other_pids:
        os.kill(pid, signal.SIGKILL)
    if exit_code != 4:
        raise RuntimeError(f"the first append exited {exit_code}, expected 4")
    if not owner.run_json("receipts", "--timeout", "1s")["receipts"]:
        for name in others:
            cluster.run_command("start", name)
        return None

    os.kill(holder_pid, signal.SIGSTOP)
    try:
        for name in others:
            cluster.run_command("start", name)
        owner.run_command("grant" if IS_CONTROL else "revoke", key, "--timeout", "60s")
        if "run the command again" in owner.run_command("append", "note", check=False).error_text:
            owner.run_command("append", "note")
    finally:
        os.kill(holder_pid, signal.SIGCONT)
    deadline = time.monotonic() + SAVE_TIMEOUT_SECONDS
    while (copy_count := read_blobs(owner).count(b"note")) == 1 and time.monotonic() < deadline:
        time.sleep(1)
    return copy_count


def run_scenario():
    cluster = Cluster()
    # Whether the running primary issues a receipt depends on the bucket's order of leaders.
    owners = [Device(cluster, f"owner-{index}") for index in range(MAX_ATTEMPT_COUNT)]
    for owner in owners:
        owner.run_command("init")
    for owner in owners:
        if (copy_count := count_copies(cluster, owner)) is not None:
            return [] if copy_count == 1 else [f"the log has {copy_count} copies of one append"]
    raise RuntimeError("no primary issued a receipt")


main(run_scenario)
