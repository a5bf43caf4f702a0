"""One address with 4,000 single-entry appends in flight per primary must not make another user's `append` fail.

Each provider has `threads = 32`, the default on 32 cores. With CONTROL=1 that address has 8 in flight.
"""

import os
import re
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.sdk import IS_CONTROL, Child, Cluster, wait_until


def run_test():
    with Cluster() as cluster:
        cluster.run_cluster_command("down")
        for path in [Path(node["config_file"]) for node in cluster.nodes if node["role"] == "provider"]:
            path.write_text(re.sub(r"(?m)^threads = \d+", "threads = 32", path.read_text()))
        cluster.run_cluster_command("up")
        cluster.run_cli("init", profile="user")
        writer = Child(cluster, "writer", "one-writer-fills-append-queue", cluster.network, 8 if IS_CONTROL else 4000)
        # The user stays active, so that the rate limit applies to the other address.
        if not wait_until(
            lambda: cluster.run_cli("providers", profile="user") and writer.wait_for_line("started", 0.2, False), 60
        ):
            raise RuntimeError("the writer did not start")

        def append_blob(index):
            time.sleep(index)
            return cluster.run_cli("append", "-", profile="user", stdin=os.urandom(100), check=False)

        failures = [result for result in ThreadPoolExecutor(45).map(append_blob, range(45)) if result.returncode]
        print(*[result.stderr.decode() for result in failures[:1]], end="")
        return not failures, f"{len(failures)} of the other user's 45 appends failed"


if __name__ == "__main__":
    try:
        is_correct, message = run_test()
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS ERROR: {error}")
        sys.exit(2)
    print(("PASS: " if is_correct else "BUG: ") + message)
    sys.exit(0 if is_correct else 1)
