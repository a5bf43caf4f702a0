"""After `gc` accepts the loss of a history page, an outdated device must not upload a file that `rm` deleted.

CONTROL=1 leaves the archive intact.
"""

import os
import sys

from harness.files import create_devices, main, write_file
from harness.pages import import_without_history_page


def run_scenario(root):
    laptop, desktop = create_devices(root, "laptop", "desktop")
    directory, contents = root / "desktop", os.urandom(100_000)
    write_file(directory / "other", b"other")
    write_file(directory / "secret", contents)
    desktop.run_json("sync", directory, "Documents")
    import_without_history_page(root, laptop, kept_path="kept", removed_path="Documents/secret")
    laptop.run_json("gc", "--allow-missing")
    desktop.run_json("sync", directory, "Documents")
    is_restored = laptop.run_command("get", "Documents/secret", "-").stdout == contents
    return ["sync exited 0 and uploaded Documents/secret, which rm had deleted"] if is_restored else []


if __name__ == "__main__":
    sys.exit(main(run_scenario))
