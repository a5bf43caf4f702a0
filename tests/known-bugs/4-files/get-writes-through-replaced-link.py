"""`get` restores a link to a directory, and a writer replaces that link with a file. The same `get` must not write through the link.

CONTROL=1 leaves the stored link unchanged.
"""

import sys

from harness.files import IS_CONTROL, create_devices, main, write_file


def run_scenario(root):
    writer, reader = create_devices(root, "writer", "reader")
    unrelated, link = root / "outside" / "current", root / "site" / "current"
    write_file(unrelated, b"unrelated")
    link.parent.mkdir()
    link.symlink_to(unrelated.parent)
    writer.run_json("put", link.parent, "site")
    reader.run_json("get", "site/current", root / "restored" / "current")
    if not IS_CONTROL:
        link.unlink()
        write_file(link, b"stored")
    writer.run_json("put", link.parent, "site")
    reader.run_command("get", "site/current", root / "restored" / "current")
    actual = {path.name: path.read_bytes() for path in unrelated.parent.iterdir()}
    return [] if actual == {"current": b"unrelated"} else [f"the link's target directory has {actual}"]


if __name__ == "__main__":
    sys.exit(main(run_scenario))
