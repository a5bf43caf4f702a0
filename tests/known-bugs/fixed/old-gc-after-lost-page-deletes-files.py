"""After an import omits a history page, `gc` and `rm` of release d96856e must not delete intact files.

CONTROL=1 leaves the archive intact.
"""

import sys

from harness.files import Device, main, write_file
from harness.pages import import_without_history_page


def check_command(root, *arguments):
    device, old_device, reader = (Device(root, f"{name}-{arguments[0]}") for name in ["upgraded", "old", "reader"])
    old_device.prefix[0] = "bucketlog-d96856e"
    phrase = device.run_json("init")["recovery_phrase"].encode()
    write_file(root / "temporary", b"temporary")
    device.run_json("put", root / "temporary", "temporary")
    contents = import_without_history_page(root, device, kept_path="kept", removed_path="temporary")
    old_device.run_json("init", "--recover", stdin=phrase)
    old_device.run_json("put", root / "temporary", "unrelated")
    exit_code = old_device.run_command(*arguments).returncode
    reader.run_json("init", "--recover", stdin=phrase)
    result = reader.run_command("get", "kept", "-")
    if result.stdout == contents:
        return []
    return [f"{arguments[0]} exited {exit_code}, and then get failed: {result.stderr.decode().strip()!r}"]


def run_scenario(root):
    return check_command(root, "gc") + check_command(root, "rm", "unrelated")


if __name__ == "__main__":
    sys.exit(main(run_scenario))
