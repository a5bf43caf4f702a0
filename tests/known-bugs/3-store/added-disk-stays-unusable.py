"""W9: after a disk is added to a full provider, the index fills the first disk, and writes stop with the new disk empty.

Each disk is a tmpfs in a private mount namespace. CONTROL=1 adds the second disk before the first one is full.
"""

import os
import shutil
import subprocess
import sys

from harness.disks import IS_CONTROL, MIB, Cluster, run_main, wait_until


def run_test(cluster):
    def mount_disk(label, size):
        mount = cluster.root / f"mount-{label}"
        mount.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", mount], check=True)
        return mount

    def append_blobs(bucket_count, blob_count, length):
        commands = [
            ["added-disk-stays-unusable", cluster.network, *map(str, (number, "append", blob_count, length))]
            for number in range(bucket_count)
        ]
        processes = [
            subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for command in commands
        ]
        return not any([process.wait(90) for process in processes])

    def list_free_mib(suffix):
        statuses = [os.statvfs(cluster.root / f"mount-{name}-{suffix}") for name in cluster.providers]
        return [status.f_bavail * status.f_frsize // MIB for status in statuses]

    for name in cluster.providers:
        data = mount_disk(f"{name}-first", "64m") / "data"
        shutil.move(cluster.get_directory(name) / "data", data)
        (cluster.get_directory(name) / "data").symlink_to(data)
    cluster.start_nodes()
    while not IS_CONTROL and max(list_free_mib("first")) >= 13:
        assert append_blobs(1, 1, MIB), "an append failed before the first disk was full"
    for name in cluster.providers:
        cluster.stop_node(name)
        with open(cluster.get_config_path(name), "a") as file:
            file.write(f'extra_data_directories = ["{mount_disk(f"{name}-extra", "1g")}"]\n')
        cluster.start_node(name)
        assert wait_until(lambda: cluster.is_healthy(name), 30)
    for _ in range(16):
        if not append_blobs(4, 4000, 32) and not append_blobs(1, 1, 32):
            return (
                False,
                f"writes are refused; free MiB: first disks {list_free_mib('first')}, added disks {list_free_mib('extra')}",
            )
    return True, "256,000 entries are saved after the second disk was added"


if os.environ.get("IS_UNSHARED") != "1":
    options = ["--mount"] if os.geteuid() == 0 else ["--mount", "--map-root-user"]
    os.execvpe("unshare", ["unshare", *options, sys.executable, *sys.argv], {**os.environ, "IS_UNSHARED": "1"})
run_main(Cluster(settings=f"min_free_bytes = {12 * MIB}\nadmission.source_cpu_percent = 0"), run_test)
