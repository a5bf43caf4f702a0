"""D7: a log whose delete entries cover wide ranges is never collapsed. CONTROL=1 deletes the same blobs with narrow ranges."""

import subprocess

from harness.disks import IS_CONTROL, Cluster, run_main


def run_test(cluster):
    cluster.start_nodes()
    command = ["wide-deletes-never-collapse", cluster.network, "narrow" if IS_CONTROL else "wide"]
    collapsed_count = int(subprocess.run(command, stdout=subprocess.PIPE, timeout=100, check=True).stdout)
    return collapsed_count >= 300, f"{collapsed_count} of about 400 dead entries are collapsed (dispute_retention 2 s)"


run_main(Cluster(settings='dispute_retention = "2s"\nadmission.source_cpu_percent = 0'), run_test)
