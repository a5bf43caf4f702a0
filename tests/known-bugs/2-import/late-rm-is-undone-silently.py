"""An `rm` that is saved after `import` has returned must apply to the current bucket, or be reported.

A partition separates the bucket's primaries and the laptop from the ledger and the desktop, which imports an archive. It
needs root and nftables. CONTROL=1 passes --keep-history to `rm`.
"""

import os
import signal
import subprocess
import sys
import time

from harness.migration import IS_CONTROL, Cluster, run_main

ISOLATED_GROUP_ID = 54321


def run_test():
    with Cluster(provider_count=6) as cluster:
        cluster.kill_nodes(0, 1, 2, signal_number=signal.SIGTERM)
        cluster.start_nodes(0, 1, 2, group=ISOLATED_GROUP_ID)
        phrase = cluster.get_json("desktop", "init", "--providers", cluster.join_ids(0, 1, 2))["recovery_phrase"]
        cluster.get_json("laptop", "init", "--recover", "--device-name", "laptop", stdin=phrase.encode())
        cluster.get_json("laptop", "put", "-", "before", stdin=b"before")
        cluster.get_json("desktop", "export", "vault.archive")
        time.sleep(2)

        def format_ports(*nodes):
            return ", ".join(cluster.nodes[cluster.get_name(node)]["address"].rsplit(":", 1)[1] for node in nodes)

        rules = f"""table inet test {{ chain output {{ type filter hook output priority 0;
            meta skgid {ISOLATED_GROUP_ID} tcp dport {{ {format_ports("ledger-0", 3, 4, 5)} }} drop
            meta skgid != {ISOLATED_GROUP_ID} tcp dport {{ {format_ports(0, 1, 2)} }} drop
        }}
        }}"""
        subprocess.run(["nft", "-f", "-"], input=rules.encode(), check=True)
        arguments = ["import", "vault.archive", "--providers", cluster.join_ids(3, 4, 5)]
        for options in ([], ["--roll-back"]):
            result = cluster.run_command("desktop", *arguments, *options)
            print(options, cluster.describe_result(result))
            if result.returncode == 0:
                break
        else:
            return True, "import has failed"

        def end_partition():
            subprocess.run(["nft", "delete", "table", "inet", "test"], check=True)
            time.sleep(15)

        command = ["bucketlog", "--network", cluster.network, "--profile", cluster.directory / "laptop", "rm", "before"]
        command += ["--keep-history"] if IS_CONTROL else []
        write = subprocess.run(command, capture_output=True, group=ISOLATED_GROUP_ID, timeout=100)
        print(cluster.describe_result(write))
        end_partition()
        read = cluster.run_command("laptop", "get", "before", "restored")
        return write.returncode != 0 or read.returncode != 0, (
            f"import {options} exited 0, and a later rm {write.returncode}; after the partition, get gives "
            f"{cluster.describe_result(read)}"
        )


if os.environ.get("HAS_NETWORK_NAMESPACE") != "1":
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"HAS_NETWORK_NAMESPACE": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
run_main(run_test)
