"""Uploads over slow provider uplinks must lapse no receipt.

The script runs in a network namespace of its own, and needs root, tc and nft. CONTROL=1 leaves out the uploads.
"""

import itertools
import os
import subprocess
import sys
import time

from harness.migration import IS_CONTROL, Cluster, run_main

RATE = os.environ.get("RATE", "2mbit")
PROVIDER_COUNT = int(os.environ.get("PROVIDER_COUNT", 6))
FIRST_GROUP_ID = 5000


def limit_uplinks(cluster):
    """Limits the traffic from each provider to all of its peers to RATE."""
    indexes = range(PROVIDER_COUNT)
    ports = [cluster.nodes[f"provider-{index}"]["address"].split(":")[1] for index in indexes]
    rules = [f"ct state new meta skgid {FIRST_GROUP_ID + index} ct mark set {index + 1}" for index in indexes]
    for source, destination in itertools.permutations(indexes, 2):
        rules.append(f"ct mark {source + 1} tcp dport {ports[destination]} meta priority set 1:{source + 1}")
        rules.append(f"ct mark {destination + 1} tcp sport {ports[source]} meta priority set 1:{source + 1}")
    commands = ["ip link set lo mtu 1500 gso_max_size 1500", "tc qdisc add dev lo root handle 1: htb"]
    for index in indexes:
        commands.append(f"tc class add dev lo parent 1: classid 1:{index + 1} htb rate {RATE} quantum 1500")
        commands.append(f"tc qdisc add dev lo parent 1:{index + 1} bfifo limit 100000")
    for command in commands:
        subprocess.run(command.split(), check=True)
    table = "table inet test {\nchain output {\ntype filter hook output priority 0;\n" + "\n".join(rules) + "\n}\n}\n"
    subprocess.run(["nft", "-f", "-"], input=table.encode(), check=True)


def run_test():
    with Cluster(provider_count=PROVIDER_COUNT) as cluster:
        cluster.kill_nodes(*range(PROVIDER_COUNT))
        limit_uplinks(cluster)
        for index in range(PROVIDER_COUNT):
            cluster.start_nodes(index, group=FIRST_GROUP_ID + index)
        time.sleep(3)
        blob_sizes = "100..4096" if IS_CONTROL else "100..1048576"
        options = f"--buckets 20 --concurrency 150 --duration 70s --blob-size {blob_sizes}"
        command = ["timeout", "115", "bucketlog-bench", "run", "--network", cluster.network, *options.split()]
        subprocess.run(command, env=cluster.environment, capture_output=True)
        providers = cluster.get_json("owner", "providers")["providers"]
        causes = [item for provider in providers for item in provider["faults"]["causes"]]
        return not causes, f"verdicts: {causes}"


if sys.argv[1:] != ["--in-namespace"]:
    os.execvp("unshare", ["unshare", "--net", sys.executable, __file__, "--in-namespace"])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
run_main(run_test)
