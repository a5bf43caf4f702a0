"""W9: an index merge that exceeds the free space leaks its output, and each retry leaks the space that was freed.

Each provider gets a tmpfs in a private mount namespace. CONTROL=1 leaves enough free space for the merge.
"""

import os
import shutil
import subprocess
import sys
import time

from harness.disks import IS_CONTROL, MIB, Cluster, run_main

MIN_FREE_BYTES = 4 * MIB
BUCKET_NUMBERS = range(1, 7)


def get_free_bytes(mount):
    status = os.statvfs(mount)
    return status.f_bavail * status.f_frsize


def set_free_bytes(mount, byte_count):
    status = os.statvfs(mount)
    size = (status.f_blocks - status.f_bfree) * status.f_frsize + byte_count
    subprocess.run(["mount", "-o", f"remount,size={size}", mount], check=True)


def run_test(cluster):
    mounts = [cluster.root / f"mount-{name}" for name in cluster.providers]
    for name, mount in zip(cluster.providers, mounts, strict=False):
        mount.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", mount], check=True)
        shutil.move(cluster.get_directory(name) / "data", mount / "data")
        (cluster.get_directory(name) / "data").symlink_to(mount / "data")
    cluster.start_nodes()
    cluster.run_cli("init")

    def run_in_each_bucket(*arguments):
        commands = [
            ["index-merge-fills-disk", cluster.network, *map(str, (number, *arguments))] for number in BUCKET_NUMBERS
        ]
        processes = [
            subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for command in commands
        ]
        return not any([process.wait(90) for process in processes])

    def list_tables(mount):
        return list((mount / "data/index/tables").iterdir())

    def describe_disks():
        table_sizes = [sum(path.stat().st_size for path in list_tables(mount)) // MIB for mount in mounts]
        index_sizes = [int(cluster.get_metric(name, "index_bytes")) // MIB for name in cluster.providers]
        free_sizes = [get_free_bytes(mount) // MIB for mount in mounts]
        return f"free MiB {free_sizes}, MiB in index/tables {table_sizes}, of which in use {index_sizes}"

    entry_count = 0
    while min(cluster.get_metric(name, "index_bytes") for name in cluster.providers) < 36 * MIB:
        assert entry_count < 500_000 and run_in_each_bucket("append", 4096, 32), "the appends failed"
        entry_count += 4096
    for mount in mounts:
        set_free_bytes(mount, 400 * MIB if IS_CONTROL else 4 * MIN_FREE_BYTES)
    # After dispute_retention, a closed bucket's rows are removed, which starts a merge of the whole index.
    subprocess.run(["index-merge-fills-disk", cluster.network, "1", "close"], check=True, timeout=60)
    time.sleep(5)
    time.sleep(3)
    print("after the bucket is closed:", describe_disks())
    for _attempt in range(3):
        for mount in mounts:
            set_free_bytes(mount, get_free_bytes(mount) + 3 * MIN_FREE_BYTES)
        time.sleep(6)
        # Together the appends exceed the 1 MiB of zeros that a segment may have allocated already.
        results = (
            cluster.run_cli("--timeout", "5s", "append", "-", data=os.urandom(700_000), check=False) for _ in range(2)
        )
        exit_code = next((result.returncode for result in results if result.returncode), 0)
        print(f"12 MiB added to each disk; append exits {exit_code};", describe_disks())
        if exit_code == 0:
            return True, "writes are saved after space has returned"
    description = f"writes are still refused after 3 * 12 MiB were added (min_free_bytes 4 MiB): {describe_disks()}"
    return False, description


if os.environ.get("IS_UNSHARED") != "1":
    options = ["--mount"] if os.geteuid() == 0 else ["--mount", "--map-root-user"]
    os.execvpe("unshare", ["unshare", *options, sys.executable, *sys.argv], {**os.environ, "IS_UNSHARED": "1"})
run_main(
    Cluster(settings=f"min_free_bytes = {MIN_FREE_BYTES}\ndispute_retention = '2s'\nadmission.source_cpu_percent = 0"),
    run_test,
)
