"""R4, W4: honest primaries cause no `Fork` error. CONTROL=1 keeps the attached checkpoint outside the collapsed run."""

import subprocess

from harness.links import IS_CONTROL, run_main


def run_test(cluster):
    cluster.start_cluster("--providers", 3, "--ledger-nodes", 1)
    cluster.run_cluster_command("down")
    for path in cluster.cluster_directory.glob("nodes/*/provider.toml"):
        path.write_text(path.read_text() + 'dispute_retention = "2s"\n')
    cluster.start_cluster()
    command = ["attached-retry-reports-fork", cluster.network, "50" if IS_CONTROL else "1"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=200)
    return result.returncode if result.returncode in (0, 1) else 2, result.stdout + result.stderr


run_main(run_test)
