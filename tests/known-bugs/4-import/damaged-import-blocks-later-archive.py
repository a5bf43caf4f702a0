"""After `import --allow-missing` into a new network, a later intact archive must import, because no device has written.

CONTROL=1 leaves the first archive intact.
"""

import os
import sys

from harness.files import IS_CONTROL, Device, HarnessError, create_devices, main, start_cluster, write_file


def corrupt_metadata(device, archive):
    """Overwrites both copies of one metadata entry in `archive`."""
    original = archive.read_bytes()
    for offset in range(5000, len(original), 5000):
        archive.write_bytes(original.replace(original[offset : offset + 16], bytes(16)))
        if b"may be file metadata" in device.run_command("--archive", archive, "history").stderr:
            return
    raise HarnessError("no offset is in a metadata entry")


def run_scenario(root):
    (owner,) = create_devices(root, "owner")
    for _ in range(2):
        for index in range(100):
            write_file(root / "tree" / str(index), os.urandom(9))
        owner.run_json("put", root / "tree")
    owner.run_json("gc", "--keep", 0)
    owner.run_json("export", root / "first")
    write_file(root / "tree" / "later", b"later")
    owner.run_json("put", root / "tree")
    owner.run_json("export", root / "second")
    if not IS_CONTROL:
        corrupt_metadata(owner, root / "first")

    start_cluster(root, "cluster2")
    owner = Device(root, "owner", "cluster2")
    owner.run_json("import", root / "first", "--allow-missing")
    result = owner.run_command("import", root / "second")
    return [result.stderr.decode().strip()] if result.returncode else []


if __name__ == "__main__":
    sys.exit(main(run_scenario))
