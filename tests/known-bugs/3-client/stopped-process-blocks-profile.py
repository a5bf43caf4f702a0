"""A command must end near its --timeout while another process of the profile is suspended, as by Ctrl-Z.

With CONTROL=1 the suspended process uses another profile.
"""

import os
import signal
import subprocess
import sys
import time
import traceback

from harness.sdk import IS_CONTROL, Child, Cluster


def run_test():
    with Cluster() as cluster:
        for profile in ("laptop", "other"):
            cluster.run_cli("init", profile=profile)
        large_file = cluster.directory / "large"
        writer_profile = cluster.directory / ("other" if IS_CONTROL else "laptop")
        writer = None
        for attempt in range(1, 201):
            if writer is None or writer.process.poll() is not None:
                large_file.write_bytes(os.urandom(4 << 20))
                writer = Child(cluster, "put", "bucketlog", "--profile", writer_profile, "put", large_file, "large")
            time.sleep(0.01)
            writer.process.send_signal(signal.SIGSTOP)
            command = Child(
                cluster,
                "head",
                "bucketlog",
                "--profile",
                cluster.directory / "laptop",
                "--timeout",
                "2s",
                "--json",
                "head",
            )
            try:
                command.process.wait(40)
            except subprocess.TimeoutExpired:
                return False, f"`head --timeout 2s` was still running after 40 s, at suspension {attempt} of `put`"
            writer.process.send_signal(signal.SIGCONT)
        return True, "`head --timeout 2s` ended during each of 200 suspensions of `put`"


if __name__ == "__main__":
    try:
        is_correct, message = run_test()
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS ERROR: {error}")
        sys.exit(2)
    print(("PASS: " if is_correct else "BUG: ") + message)
    sys.exit(0 if is_correct else 1)
