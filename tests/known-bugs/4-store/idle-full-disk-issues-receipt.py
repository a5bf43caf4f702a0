"""W7: a provider whose disk has filled while it was idle still takes a write and issues a receipt.

Each provider gets a tmpfs in a private mount namespace. CONTROL=1 ends the idle period with an earlier write.
"""

import os
import shutil
import subprocess
import sys
import time

from harness.disks import IS_CONTROL, Cluster, run_main


def run_test(cluster):
    mounts = [cluster.root / f"mount-{name}" for name in cluster.providers]
    for name, mount in zip(cluster.providers, mounts, strict=False):
        mount.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", mount], check=True)
        shutil.move(cluster.get_directory(name) / "data", mount / "data")
        (cluster.get_directory(name) / "data").symlink_to(mount / "data")
    cluster.start_nodes()
    cluster.run_cli("init")
    cluster.run_cli("append", "-", data=b"first")
    time.sleep(8)
    for mount in mounts:
        subprocess.run(["mount", "-o", "remount,size=20m", mount], check=True)
    if IS_CONTROL:
        cluster.run_cli("--timeout", "2s", "append", "-", data=b"second", check=False)
    time.sleep(3)
    receipt = cluster.root / "receipt"
    result = cluster.run_cli("--timeout", "5s", "append", "-", "--receipt", receipt, data=b"third", check=False)
    description = (
        f"with under 20 MiB free on each disk, append exits {result.returncode}; has_receipt={receipt.exists()}"
    )
    return result.returncode != 0 and not receipt.exists(), description


if os.environ.get("IS_UNSHARED") != "1":
    options = ["--mount"] if os.geteuid() == 0 else ["--mount", "--map-root-user"]
    os.execvpe("unshare", ["unshare", *options, sys.executable, *sys.argv], {**os.environ, "IS_UNSHARED": "1"})
run_main(Cluster(), run_test)
