"""`put` must not store a file again that `mv` has renamed, if the local one is unchanged. CONTROL=1 renames on another device."""

import sys

from harness.files import IS_CONTROL, create_devices, main, write_file


def run_scenario(root):
    laptop, desktop = create_devices(root, "laptop", "desktop")
    write_file(root / "source/draft", b"draft")
    write_file(root / "source/other", b"other")
    laptop.run_json("put", root / "source", "source")
    (desktop if IS_CONTROL else laptop).run_json("mv", "source/draft", "source/final")
    result = laptop.run_command("put", root / "source", "source")
    if "source/draft" in (paths := desktop.list_paths()):
        return [f"put exited {result.returncode}, and the bucket has {paths}"]


sys.exit(main(run_scenario))
