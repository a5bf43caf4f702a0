"""A WebDAV server loses the providers' replies to a PUT, and an import follows. The server must switch to the new bucket
without a further request, which would fail.

The script runs in a network namespace of its own.
"""

import base64
import http.client
import os
import subprocess
import sys

from harness.migration import Cluster, run_main, wait_until

COMMAND_GROUP_ID = 5001


def run_nft(commands):
    subprocess.run(["nft", "-f", "-"], input=commands.encode(), check=True)


def drop_replies_after_append(cluster):
    """The append is the command's first packet of over 2000 bytes, because of its long path."""
    ports = ",".join(cluster.nodes[f"provider-{index}"]["address"].split(":")[1] for index in range(6))
    run_nft(f"""table ip outage {{
        set triggered {{ type ipv4_addr; flags dynamic; }}
        chain output {{
            type filter hook output priority 0;
            ct state new meta skgid {COMMAND_GROUP_ID} ct mark set 1
            ct mark 1 tcp dport {{ {ports} }} meta length > 2000 add @triggered {{ ip daddr }}
            ct mark 1 tcp sport {{ {ports} }} ip saddr @triggered drop
        }}
    }}
    """)


def run_test():
    with Cluster(provider_count=6) as cluster:
        phrase = cluster.get_json("owner", "init")["recovery_phrase"]
        cluster.get_json("device", "init", "--recover", "--device-name", "laptop", stdin=phrase.encode())
        directory = "/".join(os.urandom(100).hex() for _ in range(18))
        cluster.get_json("owner", "put", "-", f"{directory}/first", stdin=b"text")
        cluster.get_json("device", "put", "-", "other", stdin=b"text")
        cluster.get_json("owner", "export", "archive")
        password_path, log_path = cluster.directory / "password", cluster.directory / "webdav.log"
        password_path.write_text("password")
        drop_replies_after_append(cluster)
        command = ["bucketlog", "--network", cluster.network, "--profile", cluster.directory / "device", "serve"]
        command += ["webdav", "--listen", "127.0.0.2:8080", "--password-file", password_path]
        with log_path.open("w") as log:
            server = subprocess.Popen(command, group=COMMAND_GROUP_ID, env=cluster.environment, stdout=log, stderr=log)
        try:
            if not wait_until(lambda: "Serving" in log_path.read_text(), 60):
                raise RuntimeError(f"the server has not started: {log_path.read_text()}")
            connection = http.client.HTTPConnection("127.0.0.2", 8080, timeout=200)
            headers = {"Authorization": "Basic " + base64.b64encode(b"bucketlog:password").decode()}
            connection.request("PUT", f"/{directory}/second", os.urandom(1000), headers)
            if not wait_until(lambda: cluster.run_command("owner", "ls", f"{directory}/second").returncode == 0, 60):
                raise RuntimeError("the PUT is not saved")
            cluster.get_json("owner", "import", "archive", stdin=phrase.encode())
            response = connection.getresponse().read().decode()
            run_nft("delete table ip outage\n")
            if "before the write was confirmed" not in response:
                raise RuntimeError(f"the import has not interrupted the PUT: {response}")
            has_switched = wait_until(lambda: "now uses bucket 1" in log_path.read_text(), 60)
            return has_switched, f"the server has switched: {bool(has_switched)}"
        finally:
            server.kill()
            server.wait()


if os.environ.get("HAS_NETWORK_NAMESPACE") != "1":
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"HAS_NETWORK_NAMESPACE": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
run_main(run_test)
