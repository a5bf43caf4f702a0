"""A bucket moves while it takes 5,000 writes a second, half of which delete one earlier blob each.

Each old primary has one core. The script passes if the bucket has moved after 60 s, or if the copies lack
fewer entries than at the request.

CONTROL=1 appends in place of each deletion.
"""

# Race: the rates of the writes and of the copy depend on the machine.

import os
import re
import subprocess

from harness.links import IS_CONTROL, run_main


def run_test(cluster):
    cluster.start_cluster("--providers", 6, "--ledger-nodes", 3, "--relays", 0)
    nodes = cluster.run_json("cluster", "status", "--dir", cluster.cluster_directory)["nodes"]
    pids = [node["pid"] for node in nodes if node["role"] == "provider"][:3]
    for pid, cpu in zip(pids, sorted(os.sched_getaffinity(0))[-3:], strict=True):
        subprocess.run(
            ["taskset", "--all-tasks", "--pid", "--cpu-list", str(cpu), str(pid)], stdout=subprocess.DEVNULL, check=True
        )
    command = ["migration-never-ends-beside-deletions", cluster.network, cluster.join_provider_ids(*range(6))]
    command.append("append" if IS_CONTROL else "delete")
    environment = {**cluster.environment, "TOKIO_WORKER_THREADS": "4"}
    output = subprocess.run(command, stdout=subprocess.PIPE, text=True, env=environment, timeout=160, check=True).stdout
    counts = re.match(r"the copies lacked (\d+) entries at the request, and (\d+)", output)
    return int(bool(counts) and int(counts[2]) >= int(counts[1])), output


run_main(run_test)
