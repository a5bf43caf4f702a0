"""One bit flips in the log of a ledger node whose disk is 70% full. It mounts tmpfs in its own namespace.

CONTROL=1 uses a disk that is 25% full.
"""

import os
import shutil
import subprocess
import sys

from harness.ledger import IS_CONTROL, require_value, run_main, wait_until


def run_test(network):
    network.create_nodes()
    target = network.ledger_nodes[0]
    data_directory = f"{target.directory}/data"
    os.mkdir(data_directory)
    subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", data_directory])
    network.cleanups.append(lambda: subprocess.call(["umount", "--lazy", data_directory]))
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)
    result = network.run_command(
        "run",
        "--network",
        network.network_file,
        "--generator-threads",
        "1",
        "--buckets",
        "60000",
        "--rate",
        "1",
        "--duration",
        "1s",
        executable="bucketlog-bench",
    )
    require_value(result.returncode == 0, result.stderr)

    target.stop_process()
    disk_bytes = int(shutil.disk_usage(data_directory).used / (0.25 if IS_CONTROL else 0.7))
    subprocess.check_call(["mount", "-o", f"remount,size={disk_bytes}", data_directory])
    network.start_nodes([target])
    target.stop_process()
    with open(f"{data_directory}/raft/log/0", "r+b") as file:
        byte = os.pread(file.fileno(), 1, 10_000)[0]
        os.pwrite(file.fileno(), bytes([byte ^ 1]), 10_000)
    target.start_process()
    if wait_until(target.is_healthy, 40):
        return True, "the node replaced its corrupt files"
    with open(f"{target.directory}/node.log") as file:
        print(file.read().splitlines()[-1])
    return (
        False,
        f"after 40 s the node answers {target.fetch_page('/health')}, with {shutil.disk_usage(data_directory).free} bytes free",
    )


if os.environ.get("IS_IN_MOUNT_NAMESPACE") != "1":
    options = ["--mount"] if os.geteuid() == 0 else ["--mount", "--map-root-user"]
    if subprocess.call(["unshare", *options, "true"]) != 0:
        print("HARNESS ERROR: cannot create a mount namespace")
        sys.exit(2)
    os.execvpe("unshare", ["unshare", *options, sys.executable, __file__], os.environ | {"IS_IN_MOUNT_NAMESPACE": "1"})


run_main(run_test)
