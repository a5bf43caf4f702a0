"""Records accepted-history-loss.tar.gz. It ran once, with release 0.3 and with tests/known-bugs in PYTHONPATH.

`stored.archive` has `Documents/other` and `Documents/secret`. The two other archives continue that log with `rm` of the
secret, an import and `gc --allow-missing`. The import for `lost.archive` omitted the history page that `rm` had stored.
"""

import sys
import tarfile

from harness.files import Device, HarnessError, main, write_file

ENTRY_TAG, TRAILER_TAG = 1, 2


def read_blobs(archive):
    """Returns the blobs of `archive` that are not deleted, as docs/archive-format.md specifies."""
    offset, blobs = archive.index(b"\n") + 1, []
    while archive[offset + 4] != TRAILER_TAG:
        frame = archive[offset + 4 :][: int.from_bytes(archive[offset : offset + 4], "little")]
        offset += len(frame) + 8
        if frame[0] == ENTRY_TAG and frame[126] == 0:
            blobs.append(archive[offset:][: int.from_bytes(frame[90:94], "little")])
            offset += len(blobs[-1])
    return blobs


def record_archives(root):
    device = Device(root, "owner")
    (root / "phrase").write_text(device.run_json("init")["recovery_phrase"])
    # The order of the pages varies, so old versions make the history page identifiable as the longer one.
    for index in range(12):
        write_file(root / "Documents/other", f"version {index}".encode())
        write_file(root / "Documents/secret", b"secret")
        device.run_json("put", root / "Documents", "Documents")
    device.run_json("export", root / "stored.archive")
    device.run_json("rm", "Documents/secret")
    source = root / "source.archive"
    device.run_json("delete-bucket", device.run_json("export", source)["bucket"], "--current")
    intact = source.read_bytes()
    # The compaction's record, the record that links it and the delete entry follow its two pages.
    page = max(read_blobs(intact)[-5:-3], key=len)
    for name, contents in [("lost", intact.replace(page, page[:-16] + bytes(16))), ("intact", intact)]:
        source.write_bytes(contents)
        device.run_json("import", source, "--allow-missing")
        if device.list_paths() != ["Documents", "Documents/other"] or (
            (device.run_command("gc").returncode == 0) != (name == "intact")
        ):
            raise HarnessError(f"the import for name={name!r} omitted another entry than expected")
        device.run_json("gc", "--allow-missing")
        device.run_json("delete-bucket", device.run_json("export", root / f"{name}.archive")["bucket"], "--current")
    with tarfile.open(sys.argv[1], "w:gz") as output:
        for name in ["phrase", "stored.archive", "lost.archive", "intact.archive"]:
            output.add(root / name, name)


if __name__ == "__main__":
    sys.exit(main(record_archives))
