#!/usr/bin/env python3
"""The first `sync` of a directory must not restore a file that `get` had downloaded and the user has deleted.

CONTROL=1 downloads the directory instead of its files.
"""

import sys

from harness.files import IS_CONTROL, create_devices, main, write_file


def run_scenario(root):
    laptop, desktop = create_devices(root, "laptop", "desktop")
    names, directory = ["kept.md", "deleted.md"], root / "laptop"
    for name in names:
        write_file(root / "notes" / name, name.encode())
    desktop.run_json("put", root / "notes")
    for name in [""] if IS_CONTROL else names:
        laptop.run_json("get", f"notes/{name}", directory / name)
    (directory / "deleted.md").unlink()
    laptop.run_json("sync", directory, "notes")
    return ["sync restored deleted.md"] if (directory / "deleted.md").exists() else []


if __name__ == "__main__":
    sys.exit(main(run_scenario))
