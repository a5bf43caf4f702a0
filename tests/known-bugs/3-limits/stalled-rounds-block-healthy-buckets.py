"""During a ledger outage, buckets with three responsive primaries save although another provider's disk is full.

Provider 0 has no free space. The probed buckets are on providers 1, 2 and 3. CONTROL=1 leaves provider 0 its space.
"""
# Race: the bug needs an order of events that depends on the machine's speed.

import re
import subprocess
import time

from harness.links import IS_CONTROL, run_main


def set_option(cluster, node_name, key, value):
    path = cluster.cluster_directory / "nodes" / node_name / "provider.toml"
    path.write_text(f"{key} = {value}\n" + re.sub(rf"(?m)^{key} =.*\n", "", path.read_text()))


def run_test(cluster):
    cluster.start_cluster("--providers", 4, "--ledger-nodes", 3, "--relays", 0)
    cluster.run_cluster_command("down")
    for index in range(4):
        # The queue limit applies to each shard, so further threads only need proportionally more writes.
        set_option(cluster, f"provider-{index}", "threads", 1)
    cluster.start_cluster()
    command = ["stalled-rounds-block-healthy-buckets", cluster.network, cluster.join_provider_ids(0, 1, 2, 3)]
    environment = {**cluster.environment, "TOKIO_WORKER_THREADS": "2"}
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment) as child:
        try:
            if child.stdout.readline().strip() != "ready":
                raise RuntimeError("the program did not create its buckets")
            if not IS_CONTROL:
                set_option(cluster, "provider-0", "min_free_bytes", 1 << 60)
            cluster.run_cluster_command("stop", "provider-0")
            cluster.run_cluster_command("start", "provider-0")
            time.sleep(4)
            for index in range(3):
                cluster.run_cluster_command("stop", f"ledger-{index}")
            time.sleep(5)
            output = child.communicate("\n", timeout=90)[0]
        finally:
            child.kill()
    print(output)
    failed_count = int(re.search(r"(?m)^failed (\d+) of", output)[1])
    return int(
        failed_count > 0
    ), f"{failed_count} of 20 writes of 100 bytes to buckets with three healthy primaries failed"


run_main(run_test)
