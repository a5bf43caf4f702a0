"""A device that restarts wait_for_change every 20 s must leave a primary that is partitioned from the other nodes.

It runs in a private network namespace, which needs root and nft. With CONTROL=1 the wait is not restarted.
"""

import os
import re
import subprocess
import sys
import time
import traceback

from harness.sdk import IS_CONTROL, Child, Cluster

LEADER_GROUP, DEVICE_GROUP = 4242, 4243


def run_test():
    if "IS_UNSHARED" not in os.environ:
        subprocess.run(["unshare", "-n", "true"], check=True)
        os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], dict(os.environ, IS_UNSHARED="1"))
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

    def build_prefix(group):
        return ["setpriv", "--regid", str(group), "--keep-groups"]

    with Cluster() as cluster:
        phrase, receipt_file = (
            cluster.run_json("init", profile="laptop")["recovery_phrase"],
            cluster.directory / "receipt.json",
        )
        cluster.run_cli("init", "--recover", profile="phone", stdin=phrase.encode())
        cluster.run_cli("append", "-", "--receipt", receipt_file, profile="laptop")
        leader_id = re.search(r'"proposer":\s*"(\w+)"', receipt_file.read_text())[1]
        leader = next(node for node in cluster.nodes if node["id"] == leader_id)
        cluster.run_cluster_command("stop", leader["name"])
        start_command = ["bucketlog", "cluster", "start", leader["name"], "--dir", cluster.directory / "cluster"]
        subprocess.run(
            build_prefix(LEADER_GROUP) + start_command, check=True, capture_output=True, env=cluster.environment
        )
        time.sleep(2)
        phone = Child(
            cluster,
            "phone",
            *build_prefix(DEVICE_GROUP),
            "restarted-wait-misses-changes",
            cluster.network,
            cluster.directory / "phone",
            1000 if IS_CONTROL else 20,
        )
        phone.wait_for_line("waiting")
        port = leader["address"].split(":")[1]
        rules = (
            f"meta skgid {LEADER_GROUP} tcp sport != {port} drop; tcp dport {port} meta skgid != {DEVICE_GROUP} drop;"
        )
        subprocess.run(
            ["nft", "-f", "-"],
            input=f"table ip partition {{ chain output {{ type filter hook output priority 0; {rules} }}; }}\n",
            text=True,
            check=True,
        )
        time.sleep(2)
        cluster.run_cli("append", "-", profile="laptop", stdin=b"change")
        has_changed = bool(phone.wait_for_line("changed", 95, is_required=False))
        subprocess.run(["nft", "delete", "table", "ip", "partition"], check=True)
        return has_changed, f"the phone noticed the saved write within 95 s: {has_changed}"


if __name__ == "__main__":
    try:
        is_correct, message = run_test()
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS ERROR: {error}")
        sys.exit(2)
    print(("PASS: " if is_correct else "BUG: ") + message)
    sys.exit(0 if is_correct else 1)
