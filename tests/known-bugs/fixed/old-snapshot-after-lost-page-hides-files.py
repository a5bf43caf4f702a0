"""After an import omits a history page, a snapshot of release d96856e must not hide intact files.

CONTROL=1 leaves the archive intact.
"""

import os
import sys

from harness.files import Device, main, write_file
from harness.pages import import_without_history_page


def run_scenario(root):
    device, old_device, reader = (Device(root, name) for name in ["upgraded", "old", "reader"])
    old_device.prefix[0] = "bucketlog-d96856e"
    phrase = device.run_json("init")["recovery_phrase"].encode()
    write_file(root / "temporary", b"temporary")
    device.run_json("put", root / "temporary", "temporary")
    contents = import_without_history_page(root, device, kept_path="kept", removed_path="temporary")
    old_device.run_json("init", "--recover", stdin=phrase)
    # These inline records make a snapshot due.
    for _ in range(30):
        write_file(root / "note", os.urandom(16_000))
        old_device.run_command("put", root / "note", "note")
    reader.run_json("init", "--recover", stdin=phrase)
    result = reader.run_command("get", "kept", "-")
    return [] if result.stdout == contents else [f"get failed: {result.stderr.decode().strip()!r}"]


if __name__ == "__main__":
    sys.exit(main(run_scenario))
