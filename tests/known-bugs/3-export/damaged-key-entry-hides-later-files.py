"""One damaged blob of an archive must not hide several separately stored files. CONTROL=1 omits the grant."""

import os

from harness.archives import IS_CONTROL, ROOT, Cluster, Device, main


def list_blobs(archive):
    offset, blobs = archive.index(b"\n") + 1, []
    while offset < len(archive):
        length = int.from_bytes(archive[offset : offset + 4], "little")
        frame, offset = archive[offset + 4 : offset + 4 + length], offset + 8 + length
        if frame[0] == 1 and length == 127:
            blobs.append(
                (int.from_bytes(frame[1:9], "little"), offset, int.from_bytes(frame[90:94], "little"), frame[41])
            )
            offset += blobs[-1][2]
    return blobs


def run_scenario():
    cluster = Cluster()
    owner, guest = Device(cluster, "owner"), Device(cluster, "guest")
    owner.run_command("init")
    owner.put_file("first.txt", b"first")
    key, failures = guest.run_json("key")["key"], []
    if not IS_CONTROL:
        owner.run_command("grant", key)
    files = {f"file-{index}": os.urandom(100_000) for index in range(5)}
    for name, contents in files.items():
        owner.put_file(name, contents)
    owner.run_command("export", "backup.archive")
    archive = (ROOT / "backup.archive").read_bytes()
    for sequence, offset, length, _ in list_blobs(archive):
        damaged = bytearray(archive)
        damaged[offset + length - 1] ^= 1
        (ROOT / "damaged.archive").write_bytes(damaged)

        def read_file(name):
            return owner.run_command("get", name, "-", "--archive", "damaged.archive", check=False).stdout

        unreadable_names = [name for name, contents in files.items() if read_file(name) != contents]
        if len(unreadable_names) > 1:
            failures.append(f"a flipped bit in entry {sequence} ({length} bytes) makes {unreadable_names} unreadable")
    return failures


main(run_scenario)
