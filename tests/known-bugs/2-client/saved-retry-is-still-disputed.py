"""E2: the SDK does not dispute an entry that it has seen saved in time. CONTROL=1 lets the first attempt wait for the save."""

import subprocess

from harness.links import IS_CONTROL, run_main


def run_test(cluster):
    cluster.start_cluster("--providers", 3, "--ledger-nodes", 1, "--window", "24h")
    command = ["saved-retry-is-still-disputed", cluster.cluster_directory, "15000" if IS_CONTROL else "2000"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=200)
    return result.returncode if result.returncode in (0, 1) else 2, result.stdout + result.stderr


run_main(run_test)
