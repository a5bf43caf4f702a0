"""After `put tree` and `sync tree/sub`, the user deletes `sub`. The first `sync tree` must not download it again.

CONTROL=1 stores the edit with `put tree/sub` instead.
"""

import shutil
import sys

from harness.files import IS_CONTROL, create_devices, main, write_file


def run_scenario(root):
    (device,) = create_devices(root, "device")
    tree = root / "tree"
    for name in ["kept", "sub/edited", "sub/unchanged"]:
        write_file(tree / name, b"first")
    device.run_json("put", tree, "tree")
    write_file(tree / "sub/edited", b"second")
    device.run_json("put" if IS_CONTROL else "sync", tree / "sub", "tree/sub")
    shutil.rmtree(tree / "sub")
    device.run_json("sync", tree, "tree")
    restored = [path.name for path in tree.glob("sub/*")]
    return [f"sync restored the deleted files {restored}"] if restored else []


if __name__ == "__main__":
    sys.exit(main(run_scenario))
