"""A queued edit that exceeds the quota must not make the edits of another path fail.

The quota is 8 MiB. With CONTROL=1 the oversized edit is left out.
"""

import base64
import json
import os
import shutil
import sys
import traceback
from pathlib import Path

from harness.sdk import IS_CONTROL, Child, Cluster, wait_until


def generate_text(byte_count):
    return base64.b64encode(os.urandom(byte_count)).decode()


def run_test():
    with Cluster() as cluster:
        cluster.run_cluster_command("down")
        genesis = json.loads(cluster.network.read_text())
        genesis["market"]["initial_plan"]["quota_bytes"] = 8 << 20
        cluster.network.write_text(json.dumps(genesis))
        for node in cluster.nodes:
            shutil.rmtree(node["data_directory"])
            Path(node["data_directory"]).with_name("ledger.bootstrap").touch()
        cluster.run_cluster_command("up")
        phrase = cluster.run_json("init", profile="observer")["recovery_phrase"]
        laptop = Child(cluster, "laptop", "notes", cluster.network, cluster.directory / "laptop", phrase)
        laptop.send_line("first: text")
        laptop.wait_for_line("is saved")
        if not IS_CONTROL:
            laptop.send_line("video: " + generate_text(10 << 20))
            laptop.wait_for_line("^error")
        for index in range(40):
            laptop.send_line(f"note-{index}: " + generate_text(40_000))

        def count_notes():
            return sum(name.startswith("note-") for name in cluster.read_files("observer"))

        wait_until(lambda: count_notes() == 40, 40)
        live_bytes, note_count = cluster.run_json("head", profile="observer")["live_byte_count"], count_notes()
        return (
            note_count == 40,
            f"{note_count} of 40 notes of 40 KB are saved; the bucket uses {live_bytes} of {8 << 20} bytes",
        )


if __name__ == "__main__":
    try:
        is_correct, message = run_test()
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS ERROR: {error}")
        sys.exit(2)
    print(("PASS: " if is_correct else "BUG: ") + message)
    sys.exit(0 if is_correct else 1)
