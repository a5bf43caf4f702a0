"""One flipped bit in the frame before one file's pack must not keep `--archive` from restoring the others. CONTROL=1 flips no bit."""

import os

from harness.archives import IS_CONTROL, ROOT, Cluster, Device, main


def list_blobs(archive):
    """Returns the sequence number, offset and length of each stored blob, as in docs/archive-format.md."""
    offset, blobs = archive.index(b"\n") + 1, []
    while offset < len(archive):
        length = int.from_bytes(archive[offset : offset + 4], "little")
        frame, offset = archive[offset + 4 : offset + 4 + length], offset + 8 + length
        if frame[0] == 1 and length == 127:
            blobs.append((int.from_bytes(frame[1:9], "little"), offset, int.from_bytes(frame[90:94], "little")))
            offset += blobs[-1][2]
    return blobs


def run_scenario():
    cluster = Cluster()
    owner = Device(cluster, "owner")
    owner.run_command("init")
    files = {name: os.urandom(200_000) for name in ["a.bin", "b.bin"]}
    for name, contents in files.items():
        owner.put_file(name, contents)
    owner.put_file("c.bin", os.urandom(200_000))
    appended_sequence = [owner.run_json("append", "-", stdin="note")["sequence"] for _ in range(3)][-1]
    owner.run_command("export", "backup.archive")
    archive = (ROOT / "backup.archive").read_bytes()
    blobs = list_blobs(archive)
    targets = {
        "an appended blob": next(blob for blob in blobs if blob[0] == appended_sequence),
        "the pack of c.bin": [blob for blob in blobs if blob[2] > 200_000][-1],
    }
    failures = []
    for description, (sequence, offset, _) in targets.items():
        damaged = bytearray(archive)
        damaged[offset - 10] ^= 0 if IS_CONTROL else 1
        (ROOT / "damaged.archive").write_bytes(damaged)

        def read_file(name):
            return owner.run_command("get", name, "-", "--archive", "damaged.archive", check=False).stdout

        unreadable_names = [name for name, contents in files.items() if read_file(name) != contents]
        if unreadable_names:
            failures.append(
                f"a flipped bit in the frame of {description} (entry {sequence}) makes {unreadable_names} unreadable"
            )
    return failures


main(run_scenario)
