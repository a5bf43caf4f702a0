# Race: the trigger must arrive during one step of a running command.
"""A long `put` must not restore a file whose deletion a later `put` of the same source has stored.

CONTROL=1 waits for the first `put` before the deletion.
"""

import os
import signal
import sys
import time
from pathlib import Path

from harness.files import IS_CONTROL, create_devices, main, write_file


def get_read_bytes(process):
    return int(Path(f"/proc/{process.pid}/io").read_text().split()[1])


def run_scenario(root):
    (device,) = create_devices(root, "laptop")
    documents = root / "Documents"
    notes = documents / "notes"
    write_file(notes / "plan.md", b"plan")
    write_file(notes / "secret.md", b"version 1")
    device.run_json("put", documents)
    write_file(notes / "secret.md", b"version 2")
    write_file(documents / "video", os.urandom(200 << 20))
    process = device.start_command("put", documents)
    while get_read_bytes(process) < 30 << 20:
        time.sleep(0.002)
    # The pause stands for a slow upload.
    process.wait() if IS_CONTROL else process.send_signal(signal.SIGSTOP)
    try:
        (notes / "secret.md").unlink()
        assert device.run_json("put", notes, "Documents/notes")["removed_count"] == 1
        device.run_json("rm", "Documents/notes/secret.md")
    finally:
        process.send_signal(signal.SIGCONT)
        process.communicate()
    if "Documents/notes/secret.md" in device.list_paths():
        return [f"the earlier put restored secret.md and exited {process.returncode}"]
    return []


if __name__ == "__main__":
    sys.exit(main(run_scenario))
