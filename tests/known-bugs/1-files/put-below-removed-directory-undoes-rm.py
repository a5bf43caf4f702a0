#!/usr/bin/env python3
"""After `rm` of a directory and a `put` of one of its files, `sync` must not upload the other files.

CONTROL=1 omits the `put` of that file.
"""

import sys

from harness.files import IS_CONTROL, create_devices, main, write_file


def run_scenario(root):
    laptop, desktop = create_devices(root, "laptop", "desktop")
    documents = root / "Documents"
    for name in ["plan.md", "tax/summary.md", "tax/secret.pdf"]:
        write_file(documents / name, name.encode())
    laptop.run_json("put", documents)
    laptop.run_json("rm", "Documents/tax")
    if not IS_CONTROL:
        laptop.run_json("put", documents / "tax/summary.md", "Documents/tax/summary.md")
    laptop.run_json("sync", documents, "Documents")
    result = desktop.run_command("get", "Documents/tax/secret.pdf", "-")
    return ["sync uploaded the deleted, unchanged Documents/tax/secret.pdf"] if result.returncode == 0 else []


if __name__ == "__main__":
    sys.exit(main(run_scenario))
