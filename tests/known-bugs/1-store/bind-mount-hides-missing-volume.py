"""O8: a provider refuses to start if `data` is a bind mount of a volume's mount point, and the volume is not mounted.

The configuration is on another file system than the mount point, as with a separate /var or in a container.
CONTROL=1 puts both on one file system. Needs root, and mounts only in a private mount namespace.
"""

import os
import shutil
import signal
import subprocess
import sys
import time

from harness.migration import IS_CONTROL, Cluster, run_main, wait_until

if "IN_MOUNT_NAMESPACE" not in os.environ:
    os.environ["IN_MOUNT_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv])
mount_points = []


def mount_directory(path, *arguments):
    path.mkdir(exist_ok=True)
    subprocess.run(["mount", *arguments, path], check=True)
    mount_points.append(path)


def unmount_directory(path):
    subprocess.run(["umount", path], check=True)
    mount_points.remove(path)


def run_scenario(cluster):
    host = cluster.directory / "host"
    host.mkdir() if IS_CONTROL else mount_directory(host, "-t", "tmpfs", "tmpfs")

    def remount_data(index, has_volume):
        data, mount_point = cluster.get_directory(index) / "data", host / f"volume-{index}"
        for path in filter(mount_points.__contains__, (data, mount_point)):
            unmount_directory(path)
        if has_volume:
            mount_directory(mount_point, "--bind", cluster.directory / f"disk-{index}")
        mount_directory(data, "--bind", mount_point)

    def restart_with_volumes():
        cluster.kill_nodes(0, 1, 2, signal_number=signal.SIGTERM)
        for index in range(3):
            disk = cluster.directory / f"disk-{index}"
            if not disk.exists():
                mount_directory(disk, "-t", "tmpfs", "tmpfs")
                shutil.copytree(cluster.get_directory(index) / "data", disk, dirs_exist_ok=True)
            remount_data(index, True)
        cluster.start_nodes(0, 1, 2, should_wait=False)
        time.sleep(3)

    restart_with_volumes()
    cluster.get_json("owner", "init")
    cluster.get_json("owner", "append", "-", stdin=b"saved")
    started_count = 0
    for index in range(3):
        assert (cluster.get_directory(index) / "provider.volume").exists(), "the volume is not recorded"
        cluster.kill_nodes(index, signal_number=signal.SIGTERM)
        remount_data(index, False)
        cluster.start_nodes(index, should_wait=False)
        time.sleep(8)
        started_count += cluster.processes[f"provider-{index}"].poll() is None
    restart_with_volumes()
    is_writable = wait_until(
        lambda: cluster.run_command("owner", "--timeout", "5s", "append", "-", stdin=b"later").returncode == 0, 40
    )
    description = f"{started_count} providers ran without their recorded volumes; with them, `append` "
    return started_count == 0 and bool(is_writable), description + ("succeeds" if is_writable else "fails for 40 s")


def run_test():
    with Cluster(provider_count=3) as cluster:
        try:
            return run_scenario(cluster)
        finally:
            cluster.kill_nodes(*list(cluster.processes))
            for path in mount_points[::-1]:
                unmount_directory(path)


run_main(run_test)
