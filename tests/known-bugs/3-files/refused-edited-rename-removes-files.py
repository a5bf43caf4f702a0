"""A file that is renamed and edited must not be removed if the quota has no room for its new contents.

The quota is 2 MiB, of which about 100 KB are free. CONTROL=1 does not fill the bucket.
"""

import json
import os
import shutil
import sys
import traceback
from pathlib import Path

from harness.sdk import IS_CONTROL, Cluster

QUOTA_BYTES = 2 << 20
NOTE_COUNT = 3


def get_free_bytes(cluster):
    return QUOTA_BYTES - cluster.run_json("head", profile="laptop")["live_byte_count"]


def run_test():
    with Cluster() as cluster:
        cluster.run_cluster_command("down")
        genesis = json.loads(cluster.network.read_text())
        genesis["market"]["initial_plan"]["quota_bytes"] = QUOTA_BYTES
        cluster.network.write_text(json.dumps(genesis))
        for node in cluster.nodes:
            shutil.rmtree(node["data_directory"])
            Path(node["data_directory"]).with_name("ledger.bootstrap").touch()
        cluster.run_cluster_command("up")
        phrase = cluster.run_json("init", profile="laptop")["recovery_phrase"]
        cluster.run_json("init", "--recover", profile="desktop", stdin=phrase.encode())
        directory, copy = cluster.directory / "laptop-files", cluster.directory / "desktop-files"
        (directory / "notes").mkdir(parents=True)
        for index in range(NOTE_COUNT):
            (directory / f"notes/{index}.md").write_bytes(os.urandom(200_000))
        cluster.run_json("put", directory, "home", profile="laptop")
        cluster.run_json("sync", copy, "home", profile="desktop")
        while not IS_CONTROL and (free_bytes := get_free_bytes(cluster)) > 101_000:
            cluster.run_cli("append", "-", stdin=os.urandom(min(free_bytes - 100_000, 1 << 20)), profile="laptop")

        (directory / "notes").rename(directory / "renamed")
        for path in (directory / "renamed").iterdir():
            path.write_bytes(path.read_bytes() + b"edited")
        result = cluster.run_cli("put", directory, "home", profile="laptop", check=False)
        cluster.run_json("sync", copy, "home", profile="desktop")
        note_count = len(list(copy.glob("*/*.md")))
        return note_count == NOTE_COUNT, f"put exits {result.returncode}, and the desktop has {note_count} notes"


if __name__ == "__main__":
    try:
        is_correct, message = run_test()
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS ERROR: {error}")
        sys.exit(2)
    print(("PASS: " if is_correct else "BUG: ") + message)
    sys.exit(0 if is_correct else 1)
