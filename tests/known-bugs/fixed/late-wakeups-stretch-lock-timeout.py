"""Another process holds the profile's lock, and each sleep of `head` ends 20 ms late. It must still exit 4 after about 10 s.

CONTROL=1 delays no sleep.
"""

import fcntl
import os
import subprocess

from harness.archives import IS_CONTROL, Cluster, Device, main

MAX_SECONDS = 60


def run_scenario():
    device = Device(Cluster(), "device")
    device.run_command("init")
    device.run_command("append", "-", stdin="blob")
    tracer = ["strace", "-f", "-o", os.devnull, "-e", "inject=clock_nanosleep:delay_exit=20000"]
    command = ["timeout", "--signal=KILL", str(MAX_SECONDS), "bucketlog", *device.options, "head"]
    with next(device.options[-1].glob("networks/*/state/*-bucket-*.lock")).open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        exit_code = subprocess.run(command if IS_CONTROL else tracer + command, capture_output=True).returncode
    return [] if exit_code == 4 else [f"`head` did not exit 4 within {MAX_SECONDS} s; its exit code is {exit_code}"]


main(run_scenario)
