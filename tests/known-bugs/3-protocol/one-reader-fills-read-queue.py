"""One address with 1,000 `Sample` calls in flight per primary must not make another user's `export` fail.

Each provider has `threads = 32`, the default on 32 cores. With CONTROL=1 that address has 8 calls in flight.
"""

import re
import sys
import time
import traceback
from pathlib import Path

from harness.sdk import IS_CONTROL, Child, Cluster, wait_until


def run_test():
    with Cluster() as cluster:
        cluster.run_cluster_command("down")
        for path in [Path(node["config_file"]) for node in cluster.nodes if node["role"] == "provider"]:
            path.write_text(re.sub(r"(?m)^threads = \d+", "threads = 32", path.read_text()))
        cluster.run_cluster_command("up")
        cluster.run_cli("init", profile="user")
        for index in range(10):
            cluster.run_cli("append", "-", profile="user", stdin=b"%d" % index)
        reader = Child(cluster, "reader", "one-reader-fills-read-queue", cluster.network, 8 if IS_CONTROL else 1000)
        # The user stays active, so that the rate limit applies to the other address from its first call.
        if not wait_until(
            lambda: cluster.run_cli("providers", profile="user") and reader.wait_for_line("started", 0.2, False), 60
        ):
            raise RuntimeError("the reader did not start")
        deadline, exit_codes = time.monotonic() + 25, []
        while time.monotonic() < deadline:
            time.sleep(1)
            result = cluster.run_cli(
                "export", cluster.directory / f"archive-{len(exit_codes)}", profile="user", check=False
            )
            print(result.stderr.decode(), end="")
            exit_codes.append(result.returncode)
        return not any(exit_codes), f"the other user's exports of 10 entries exited with {exit_codes}"


if __name__ == "__main__":
    try:
        is_correct, message = run_test()
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS ERROR: {error}")
        sys.exit(2)
    print(("PASS: " if is_correct else "BUG: ") + message)
    sys.exit(0 if is_correct else 1)
