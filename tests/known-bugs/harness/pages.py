"""Imports that omit a page of a compaction."""

import os

from harness.files import IS_CONTROL, HarnessError, write_file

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


def import_without_history_page(root, device, kept_path, removed_path):
    """Stores `kept_path`, runs `rm removed_path`, and imports the bucket without that compaction's history page.

    Returns the contents of `kept_path`, which the import preserves. CONTROL=1 leaves the archive intact.
    """
    # The order of the pages varies, so old versions make the history page identifiable as the longer one.
    for _ in range(4):
        contents = os.urandom(100_000)
        write_file(root / "source", contents)
        device.run_json("put", root / "source", kept_path)
    device.run_json("rm", removed_path)
    archive = device.profile.with_suffix(".archive")
    device.run_json("delete-bucket", device.run_json("export", archive)["bucket"], "--current")
    if not IS_CONTROL:
        # The compaction's record, the record that links it and the delete entry follow its two pages.
        page = max(read_blobs(archive.read_bytes())[-5:-3], key=len)
        archive.write_bytes(archive.read_bytes().replace(page, page[:-16] + bytes(16)))
    device.run_json("import", archive, "--allow-missing")
    if device.run_command("get", kept_path, "-").stdout != contents:
        raise HarnessError(f"the import omitted the current version of kept_path={kept_path!r}")
    return contents
