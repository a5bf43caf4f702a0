"""`put` and `get` must preserve the mode and the modification time of a shared folder's own directory.

CONTROL=1 does not share the folder.
"""

import os
import sys

from harness.files import IS_CONTROL, create_devices, main, write_file

MODIFIED_NS = 1_000_000_000_000_000_000


def share_folder(owner, path, member, member_path, *options):
    identity = member.run_json("identity")["identity"]
    invitation = owner.run_json("share", path, identity, *options)["invitation"]
    member.run_json("accept", invitation, member_path)


def run_scenario(root):
    (owner,), (member,) = create_devices(root, "owner"), create_devices(root, "member")
    source, restored = root / "Documents", root / "restored"
    write_file(source / "Trip/plan", b"plan")
    (source / "Trip").chmod(0o755)
    os.utime(source / "Trip", ns=(MODIFIED_NS, MODIFIED_NS))
    owner.run_json("put", source, "Documents")
    if not IS_CONTROL:
        share_folder(owner, "Documents/Trip", member, "Trip")
    (source / "Trip").chmod(0o700)
    owner.run_json("put", source, "Documents")
    owner.run_json("get", "Documents", restored)

    status, violations = (restored / "Trip").stat(), []
    if status.st_mode & 0o777 != 0o700:
        violations.append(f"put exited 0, but Trip is restored with mode {status.st_mode & 0o777:o}, expected 700")
    if status.st_mtime_ns != MODIFIED_NS:
        violations.append(f"Trip is restored with time {status.st_mtime_ns}, expected {MODIFIED_NS}")
    return violations


if __name__ == "__main__":
    sys.exit(main(run_scenario))
