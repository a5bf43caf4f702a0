"""Two devices remove a shared file that has a later version, and cannot download it. `sync --watch` must add a bounded
number of versions. CONTROL=1 leaves out the file size limit that makes the downloads fail.
"""

import os
import subprocess
import sys
import time

from harness.sdk import Cluster

LIMIT = "unlimited" if os.environ.get("CONTROL") == "1" else "20000"

with Cluster() as cluster:
    directories = {profile: cluster.directory / f"{profile}-files" for profile in ("owner", "member")}
    for profile in directories:
        cluster.run_json("init", profile=profile)
    for name in "large", "other":
        cluster.run_cli("put", "-", f"team/{name}", stdin=b"v1", profile="owner")
    identity = cluster.run_json("identity", profile="member")["identity"]
    invitation = cluster.run_json("share", "team", identity, profile="owner")["invitation"]
    cluster.run_cli("accept", invitation, "team", profile="member")
    for profile, directory in directories.items():
        cluster.run_cli("sync", directory, profile=profile)
        (directory / "team/large").unlink()
    cluster.run_cli("put", "-", "team/large", stdin=bytes(40 << 20), profile="owner")
    prefix = [
        "bash",
        "-c",
        f'trap "" XFSZ; ulimit -f {LIMIT}; exec "$@"',
        "-",
        "bucketlog",
        "--network",
        cluster.network,
    ]
    processes = [
        subprocess.Popen(
            [*prefix, "--profile", cluster.directory / profile, "sync", directory, "--watch"],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        for profile, directory in directories.items()
    ]
    try:
        version_counts = []
        for _ in range(4):
            time.sleep(8)
            history = cluster.run_cli("history", "team/large", profile="owner").stdout
            version_counts.append(len(history.splitlines()) - 1)
    finally:
        for process in processes:
            process.kill()
            process.wait()
has_bug = version_counts[-1] > 5
print("BUG:" if has_bug else "OK:", f"version counts at intervals of 8 s: {version_counts}")
sys.exit(has_bug)
