"""A new primary that keeps no blob must not release a former one with blobs from peers that are cut off from the ledger.

The script runs in a network namespace of its own, and needs root and nft. CONTROL=1 has the same partition, but an
honest new primary, which must release the former one.
"""

import os
import subprocess
import sys
import time

from harness.faults import start_discarding_provider
from harness.migration import IS_CONTROL, Cluster, run_main, wait_until

FIRST_GROUP_ID = 5000


def disconnect_ledger(cluster):
    """Only provider 3 keeps its connections to the ledger. It can open no further one, and so no tunnel."""
    port = cluster.nodes["ledger-0"]["address"].split(":")[1]
    rules = [f"meta skgid {FIRST_GROUP_ID + index} tcp dport {port} drop" for index in range(3)]
    rules.append(f"meta skgid {FIRST_GROUP_ID + 3} tcp dport {port} tcp flags syn drop")
    table = "table inet test {\nchain output {\ntype filter hook output priority 0;\n" + "\n".join(rules) + "\n}\n}\n"
    subprocess.run(["nft", "-f", "-"], input=table.encode(), check=True)


def run_test():
    with Cluster(provider_count=4, provider_settings="audit_samples_per_second = 0") as cluster:
        cluster.kill_nodes(0, 1, 2, 3)
        for index in range(4):
            cluster.start_nodes(index, group=FIRST_GROUP_ID + index)
        if not IS_CONTROL:
            start_discarding_provider(cluster, 3, "Honest", is_outsourcing=True, group=FIRST_GROUP_ID + 3)
        cluster.get_json("owner", "init", "--providers", cluster.join_ids(0, 1, 2))
        cluster.get_json("owner", "append", "-", stdin=os.urandom(50_000))
        cluster.get_json("owner", "migrate", "--to", cluster.join_ids(3, 1, 2))
        time.sleep(0 if IS_CONTROL else 2)
        disconnect_ledger(cluster)
        if not wait_until(lambda: cluster.read_metric(3, "answered_challenges_total"), 25):
            raise RuntimeError("provider 3 has answered no challenge after 25 s")
        time.sleep(5)
        subprocess.run(["nft", "delete", "table", "inet", "test"], check=True)
        is_released = bool(wait_until(lambda: cluster.read_metric(0, r"\w*blob_bytes") == 0, 30))
        answer_count = cluster.read_metric(3, "answered_challenges_total")
        return is_released == IS_CONTROL, f"{answer_count:.0f} challenges answered; is_released is {is_released}"


if sys.argv[1:] != ["--in-namespace"]:
    os.execvp("unshare", ["unshare", "--net", sys.executable, __file__, "--in-namespace"])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
run_main(run_test)
