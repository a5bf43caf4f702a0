"""An append that got a final refusal must not be saved after a later grant.

A read-only guest appends while its large packets to one provider are dropped. The owner then grants write access. It needs
root and nftables. CONTROL=1 drops no packet.
"""

import os
import subprocess
import sys
import time

from harness.migration import IS_CONTROL, Cluster, run_main, wait_until

GUEST_GROUP_ID = 54321


def run_test():
    with Cluster(provider_count=3) as cluster:
        cluster.get_json("owner", "init")
        guest_key = cluster.get_json("guest", "key")["key"]
        invitation = cluster.get_json("owner", "grant", guest_key, "--read-only")["invitation"]
        cluster.get_json("guest", "join", invitation, "--owner", cluster.get_json("owner", "key")["key"])
        for index in range(3):
            text = os.urandom(4000).hex()
            port = cluster.nodes[f"provider-{index}"]["address"].rsplit(":", 1)[1]
            # The input hook drops the packet after it was sent, so TCP retransmits it.
            rules = f"""table inet test {{
                chain output {{ type filter hook output priority 0; meta skgid {GUEST_GROUP_ID} ct mark set 1; }}
                chain input {{ type filter hook input priority 0; ct mark 1 tcp dport {port} meta length > 4000 drop; }}
            }}"""
            if not IS_CONTROL:
                subprocess.run(["nft", "-f", "-"], input=rules.encode(), check=True)
            command = ["known-refused-append-is-saved-later", cluster.network, cluster.directory / "guest", text]
            pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
            with subprocess.Popen(command, group=GUEST_GROUP_ID, **pipes) as guest:
                result = guest.stdout.readline()
                print(result.strip())
                cluster.get_json("owner", "grant", guest_key)
                size = cluster.get_json("owner", "head")["size"]
                subprocess.run(["nft", "delete", "table", "inet", "test"], capture_output=True)
                start_time = time.monotonic()
                if result.startswith("Refused") and wait_until(
                    lambda: cluster.get_json("owner", "head")["size"] > size, 12
                ):
                    seconds = time.monotonic() - start_time
                    return (
                        False,
                        f"the append returned Refused, and was saved as entry {size}, {seconds:.0f} s after the grant",
                    )
            cluster.get_json("owner", "grant", guest_key, "--read-only")
        return True, "no refused append was saved"


if os.environ.get("HAS_NETWORK_NAMESPACE") != "1":
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"HAS_NETWORK_NAMESPACE": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
run_main(run_test)
