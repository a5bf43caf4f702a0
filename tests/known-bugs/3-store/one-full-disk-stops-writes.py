"""W6: if the disk of the current segment fills up completely, writes stop although another disk is empty.

Each extra disk is a tmpfs in a private mount namespace. CONTROL=1 leaves 8 MiB, half of min_free_bytes, on the full disk.
"""

import os
import shutil
import subprocess
import sys
import time

from harness.disks import IS_CONTROL, MIB, Cluster, run_main


def run_test(cluster):
    def mount_disk(label, size):
        mount = cluster.root / f"mount-{label}"
        mount.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", mount], check=True)
        return mount

    extras = []
    for name in cluster.providers:
        data = mount_disk(f"{name}-first", "500m") / "data"
        shutil.move(cluster.get_directory(name) / "data", data)
        (cluster.get_directory(name) / "data").symlink_to(data)
        extras.append(mount_disk(f"{name}-extra", "1g"))
        with open(cluster.get_config_path(name), "a") as file:
            file.write(f'extra_data_directories = ["{extras[-1]}"]\n')
    cluster.start_nodes()
    cluster.run_cli("init")
    cluster.run_cli("append", "-", data=b"first")
    # A small batch that still fits would end the segment, so the anchors must be written first.
    time.sleep(5)
    for mount in extras:
        status = os.statvfs(mount)
        size = (status.f_blocks - status.f_bfree) * status.f_frsize + (8 * MIB if IS_CONTROL else MIB // 4)
        subprocess.run(["mount", "-o", f"remount,size={size}", mount], check=True)
    for _ in range(2):
        if cluster.run_cli("append", "-", data=os.urandom(1_000_000), check=False).returncode == 0:
            cluster.run_cli("append", "-", data=os.urandom(1_000_000))
            return True, "writes continue with one disk full"
    return False, "no write is saved in 30 s, although each provider has a disk with almost 500 MiB free"


if os.environ.get("IS_UNSHARED") != "1":
    options = ["--mount"] if os.geteuid() == 0 else ["--mount", "--map-root-user"]
    os.execvpe("unshare", ["unshare", *options, sys.executable, *sys.argv], {**os.environ, "IS_UNSHARED": "1"})
run_main(Cluster(settings=f"min_free_bytes = {16 * MIB}"), run_test)
