"""After `rm` of all files and `gc --unfinished`, the quota that an unfinished `put` has used must be free.

CONTROL=1 exceeds the quota with fewer, larger files, whose record has no parts.
"""

import json
import os
import shutil
import subprocess
import sys

from harness.files import (
    IS_CONTROL,
    create_devices,
    main,
    start_cluster,
    write_file,
)

QUOTA_BYTES = 8 << 20


def set_initial_quota(root):
    """Recreates the unused cluster with `market.initial_plan.quota_bytes` set to `QUOTA_BYTES`."""
    subprocess.run(["bucketlog", "cluster", "down", "--dir", root / "cluster"], check=True, capture_output=True)
    path = root / "cluster/network.json"
    network = json.loads(path.read_text())
    network["market"]["initial_plan"]["quota_bytes"] = QUOTA_BYTES
    path.write_text(json.dumps(network))
    for directory in root.glob("cluster/nodes/*/data"):
        shutil.rmtree(directory)
        directory.with_name("ledger.bootstrap").touch()
    start_cluster(root)


def get_free_bytes(device):
    return QUOTA_BYTES - device.run_json("head")["live_byte_count"]


def run_scenario(root):
    set_initial_quota(root)
    (device,) = create_devices(root, "laptop")
    write_file(root / "video.mp4", os.urandom(4 << 20))
    device.run_json("put", root / "video.mp4", "video.mp4")
    for _ in range(4_000 if IS_CONTROL else 50_000):
        name = os.urandom(32).hex()
        write_file(root / f"objects/{name[:2]}/{name[2:]}", os.urandom(2000 if IS_CONTROL else 8))
    result = device.run_command("put", root / "objects", "objects")
    print(f"put exited {result.returncode}: {result.stderr.decode().splitlines()[-1:]}")

    for _ in range(2):
        for path in device.list_paths("--depth", 1):
            device.run_json("rm", path)
        print(f"gc --unfinished: {device.run_json('gc', '--keep', 0, '--unfinished')}")
    used_bytes = QUOTA_BYTES - get_free_bytes(device)
    print(f"files: {device.list_paths()}, versions: {device.run_json('history')['versions']}, used: {used_bytes} bytes")
    return [f"the empty bucket still uses {used_bytes} of {QUOTA_BYTES} bytes"] if used_bytes > 512 << 10 else []


if __name__ == "__main__":
    sys.exit(main(run_scenario))
