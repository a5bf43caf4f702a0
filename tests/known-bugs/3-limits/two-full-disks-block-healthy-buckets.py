"""With the ledger running, two full disks stop no write to buckets whose three primaries have space.

Providers 0 and 1 are below min_free_bytes, so they take only delete and policy entries. CONTROL=1 sends no delete entries.
"""

import re
import shutil
import subprocess
import time

from harness.links import IS_CONTROL, run_main


def set_option(cluster, node_name, key, value):
    path = cluster.cluster_directory / "nodes" / node_name / "provider.toml"
    path.write_text(f"{key} = {value}\n" + re.sub(rf"(?m)^{key} =.*\n", "", path.read_text()))


def run_test(cluster):
    cluster.start_cluster("--providers", 5, "--ledger-nodes", 3, "--relays", 0)
    cluster.run_cluster_command("down")
    for index in range(5):
        # The queue limit applies to each shard, so further threads only need proportionally more writes.
        set_option(cluster, f"provider-{index}", "threads", 1)
    cluster.start_cluster()
    command = ["two-full-disks-block-healthy-buckets", cluster.network, cluster.join_provider_ids(*range(5))]
    command.append("idle" if IS_CONTROL else "delete")
    environment = {**cluster.environment, "TOKIO_WORKER_THREADS": "2"}
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment) as child:
        try:
            if child.stdout.readline().strip() != "ready":
                raise RuntimeError("the program did not create its buckets")
            for name in ["provider-0", "provider-1"]:
                # Blobs may use half of this reserve, and delete entries three quarters.
                set_option(cluster, name, "min_free_bytes", shutil.disk_usage(cluster.directory).free * 14 // 5)
                cluster.run_cluster_command("stop", name)
                cluster.run_cluster_command("start", name)
            time.sleep(4)
            output = child.communicate("\n", timeout=130)[0]
        finally:
            child.kill()
    print(output)
    failed_count = int(re.search(r"(?m)^failed (\d+) of", output)[1])
    return int(
        failed_count > 0
    ), f"{failed_count} of 10 writes of 100 bytes to buckets with three healthy primaries failed"


run_main(run_test)
