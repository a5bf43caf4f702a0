"""A full provider without bulk disks must free the deleted blobs of its new segments.

A directory is uploaded at once, so that one sync covers several MiB. The disks are then filled, and a quarter of that
directory's files are removed. It needs root and loop devices. CONTROL=1 uploads the files one by one.
"""

# Race: the length of a batch depends on how long a sync takes.

import os
import shutil
import signal
import subprocess
from pathlib import Path

from harness.ledger import IS_CONTROL, require_value, run_main, wait_until

MIN_FREE_BYTES, FILE_BYTES, FILE_COUNT = 4 << 20, 1_000_000, 100


def mount_disk(network, provider):
    image, data_directory = f"{provider.directory}/image", f"{provider.directory}/data"
    os.makedirs(data_directory, exist_ok=True)
    subprocess.run(["truncate", "-s", "140M", image], check=True)
    subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "-m", "0", image], check=True)
    subprocess.run(["mount", "-o", "loop", image, data_directory], check=True)
    network.cleanups.append(lambda: provider.stop_process(signal.SIGKILL))
    network.cleanups.append(lambda: subprocess.run(["umount", data_directory]))


def run_test(network):
    require_value(os.geteuid() == 0, "the script needs root")
    network.create_nodes(ledger_count=1, provider_settings=f"min_free_bytes = {MIN_FREE_BYTES}\n")
    for provider in network.providers:
        mount_disk(network, provider)
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)
    network.run_json("init")
    input_directory = Path(network.directory, "input")
    input_directory.mkdir()
    for index in range(FILE_COUNT):
        (input_directory / str(index)).write_bytes(os.urandom(FILE_BYTES))
        if IS_CONTROL:
            network.run_json("put", input_directory / str(index), f"uploaded/{index}")
    if not IS_CONTROL:
        network.run_json("put", input_directory, "uploaded")

    def put_file():
        name, contents = os.urandom(8).hex(), os.urandom(FILE_BYTES // 2).hex()
        return network.run_command("--timeout", "5s", "put", "-", name, input=contents).returncode == 0

    require_value(wait_until(lambda: not put_file(), 120, 0), "the disks do not fill")
    # The first and the last files of the upload can be in short segments.
    removed_indexes = range(20, FILE_COUNT - 20, 4)
    results = [network.run_command("--timeout", "5s", "rm", f"uploaded/{index}") for index in removed_indexes]
    is_correct = wait_until(put_file, 60, 1)
    data_directory = Path(network.providers[0].directory, "data")
    segment_sizes = sorted(path.stat().st_size >> 20 for path in (data_directory / "journal").iterdir())
    return is_correct, (
        f"{sum(result.returncode == 0 for result in results)} files of 1 MB are removed, a put succeeds: "
        f"{bool(is_correct)}; {shutil.disk_usage(data_directory).free >> 10} KiB are free; "
        f"segments: {segment_sizes} MiB"
    )


run_main(run_test)
