"""A provider has a small `data_directory`, a low `min_free_bytes` and an empty bulk disk. A client uploads a large file.

The provider must move its blobs to the bulk disk and catch up.
Requires root, for a tmpfs. With CONTROL=1 the reserve exceeds the interval between two checks of the free space.
"""

import os
import shutil
import subprocess
import sys
import time

from harness.ledger import IS_CONTROL, require_value, run_main, wait_until

MIN_FREE_MIB = 256 if IS_CONTROL else 8
# The space above `min_free_bytes` is the same in both cases.
DISK_MIB = MIN_FREE_MIB + 32
SETTINGS = f"min_free_bytes = {MIN_FREE_MIB << 20}\nextra_data_directories = ['bulk']\n"


def run_test(network):
    network.create_nodes(ledger_count=1, provider_settings=SETTINGS)
    provider = network.providers[0]
    data_directory = f"{provider.directory}/data"
    for node in network.providers:
        os.mkdir(f"{node.directory}/bulk")
    os.makedirs(data_directory, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_MIB}m", "tmpfs", data_directory], check=True)
    network.cleanups.append(lambda: subprocess.run(["umount", "-l", data_directory]))
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)
    require_value(wait_until(lambda: network.run_command("init").returncode == 0, 20, interval=1), "`init` fails")
    with open(f"{network.directory}/file", "wb") as file:
        file.write(os.urandom(400 << 20))
    network.run_json("put", "file")

    def is_recovered():
        return shutil.disk_usage(data_directory).free > 1 << 20 and provider.get_metric("lagging_buckets") == 0

    time.sleep(5)
    if wait_until(is_recovered, 30, interval=1):
        return True, "the provider has caught up"
    print(provider.fetch_page("/health"), provider.fetch_page("/disks")[1], flush=True)
    with open(f"{provider.directory}/node.log") as log_file:
        print("".join(log_file.readlines()[-3:]), end="", flush=True)
    provider.stop_process()
    provider.start_process()
    time.sleep(3)
    is_recovered_by_restart = bool(wait_until(is_recovered, 15, interval=1))
    print(provider.get_metric("lagging_buckets"), "lagging buckets", provider.fetch_page("/disks")[1], flush=True)
    free_bytes = shutil.disk_usage(data_directory).free
    return (
        False,
        f"not caught up after 35 s; after a restart: recovered {is_recovered_by_restart}, {free_bytes} bytes free",
    )


if os.environ.get("HAS_MOUNT_NAMESPACE") != "1":
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], os.environ | {"HAS_MOUNT_NAMESPACE": "1"})
run_main(run_test)
