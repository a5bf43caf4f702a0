"""W5: a client can append after 1,100 `Bucket::read_header` calls. CONTROL=1 makes 100 calls."""

import subprocess

from harness.links import IS_CONTROL, run_main


def run_test(cluster):
    cluster.start_cluster("--providers", 3, "--ledger-nodes", 1)
    command = [
        "read-header-blocks-appends",
        cluster.network,
        cluster.directory / "state",
        "100" if IS_CONTROL else "1100",
    ]
    result = subprocess.run(command, capture_output=True, text=True, timeout=200)
    return result.returncode if result.returncode in (0, 1) else 2, result.stdout + result.stderr


run_main(run_test)
