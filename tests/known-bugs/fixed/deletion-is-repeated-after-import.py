"""A device and a member each delete a file, and lose the providers' replies until after an import. The owner sees the
deletion, and stores a new file at that path, which must stay.

The script runs in a network namespace of its own. CONTROL=1 leaves out the import.
"""

import os
import subprocess
import sys

from harness.migration import IS_CONTROL, Cluster, run_main, wait_until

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


def run_trial(cluster, phrase, profile, directory):
    """Returns true if the new file stays."""
    path = "/".join([directory, *(os.urandom(100).hex() for _ in range(18))])

    def is_listed():
        return any(item["path"] == path for item in cluster.get_json("owner", "ls", directory)["files"])

    cluster.get_json("owner", "put", "-", path, stdin=b"old")
    cluster.get_json("owner", "export", f"{profile}-archive")
    cluster.get_json(profile, "ls")
    drop_replies_after_append(cluster)
    command = ["bucketlog", "--network", cluster.network, "--profile", cluster.directory / profile, "rm", path]
    with subprocess.Popen(command, group=COMMAND_GROUP_ID, env=cluster.environment):
        try:
            if not wait_until(lambda: not is_listed(), 60):
                raise RuntimeError(f"the deletion by {profile} is not saved")
            if not IS_CONTROL:
                cluster.get_json("owner", "import", f"{profile}-archive", stdin=phrase.encode())
            cluster.get_json("owner", "put", "-", path, stdin=b"new")
        finally:
            run_nft("delete table ip outage\n")
    return is_listed()


def run_test():
    with Cluster(provider_count=6) as cluster:
        phrase = cluster.get_json("owner", "init")["recovery_phrase"]
        cluster.get_json("device", "init", "--recover", "--device-name", "laptop", stdin=phrase.encode())
        cluster.get_json("member", "init")
        cluster.get_json("owner", "put", "-", "team/other", stdin=b"text")
        identity = cluster.get_json("member", "identity")["identity"]
        invitation = cluster.get_json("owner", "share", "team", identity, "--delete")["invitation"]
        cluster.get_json("member", "accept", invitation, "team")
        trials = {"device": "private", "member": "team"}
        failed = [
            profile for profile, directory in trials.items() if not run_trial(cluster, phrase, profile, directory)
        ]
        return not failed, f"profiles whose `rm` deleted the new file: {failed}"


if os.environ.get("HAS_NETWORK_NAMESPACE") != "1":
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"HAS_NETWORK_NAMESPACE": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
run_main(run_test)
