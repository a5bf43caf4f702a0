"""`rm` must free the disks of two primaries that the bucket's own data has filled up to `min_free_bytes`.

It needs `unshare` and tmpfs. CONTROL=1 fills only one primary.
"""

import os
import shutil
import signal
import subprocess
import sys

from harness.migration import IS_CONTROL, Cluster, run_main


def run_test():
    with Cluster(provider_count=3, provider_settings='min_free_bytes = 268435456\ndispute_retention = "2s"') as cluster:
        full_indexes = [0] if IS_CONTROL else [0, 1]
        mounts = [cluster.get_directory(index) / "data" for index in full_indexes]
        cluster.kill_nodes(*full_indexes, signal_number=signal.SIGTERM)
        # The smaller disk fills first, so its primary misses rounds.
        for mount, size in zip(mounts, ("400m", "360m"), strict=False):
            original = mount.rename(mount.with_name("original"))
            mount.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", mount], check=True)
            shutil.copytree(original, mount, dirs_exist_ok=True)
        try:
            cluster.start_nodes(*full_indexes)
            cluster.get_json("owner", "init")
            guest_key = cluster.add_guest("guest")
            for index in range(24):
                (cluster.directory / "file").write_bytes(os.urandom(16 << 20))
                if (
                    result := cluster.run_command("owner", "--timeout", "5s", "put", "file", f"files/{index}")
                ).returncode:
                    print(f"put {index}:", cluster.describe_result(result))
                    break
            free_mebibytes = [shutil.disk_usage(mount).free >> 20 for mount in mounts]
            result = cluster.run_command("owner", "rm", "files/0")
            print(
                "revoke:", cluster.describe_result(cluster.run_command("owner", "--timeout", "5s", "revoke", guest_key))
            )
            print("the guest's get exits", cluster.run_command("guest", "get", "files/1", "copy").returncode)
            for mount in mounts:
                subprocess.run(["mount", "-o", "remount,size=1g", mount], check=True)
            print("with larger disks, rm exits", cluster.run_command("owner", "rm", "files/1").returncode)
            return (
                result.returncode == 0,
                f"with {free_mebibytes} MiB free, `rm` {cluster.describe_result(result)[:300]}",
            )
        finally:
            subprocess.run(["umount", "--lazy", *mounts])


if os.environ.get("HAS_MOUNT_NAMESPACE") != "1":
    options = ["--mount"] if os.geteuid() == 0 else ["--mount", "--map-root-user"]
    os.execvpe(
        "unshare", ["unshare", *options, sys.executable, "-u", *sys.argv], {**os.environ, "HAS_MOUNT_NAMESPACE": "1"}
    )


run_main(run_test)
