"""A synchronized directory gets a new file for a folder whose path another folder has had. CONTROL=1 uses another path."""

import sys

from harness.files import IS_CONTROL, create_devices, main, write_file


def run_scenario(root):
    [owner], [member] = create_devices(root, "owner"), create_devices(root, "member")
    identity, local = member.run_json("identity")["identity"], root / "local"
    first_path = "Other" if IS_CONTROL else "Trip"
    owner.run_json("put", "-", f"{first_path}/plan", stdin=b"first")
    owner.run_json("share", first_path, identity)
    owner.run_json("mv", first_path, "Archive")
    owner.run_json("sync", local)
    owner.run_json("put", "-", "Trip/plan", stdin=b"second")
    owner.run_json("share", "Trip", identity)
    write_file(local / "Trip/new", b"new")
    results = [owner.run_command("sync", local), owner.run_command("put", local / "Trip", "Trip")]
    return [result.stderr.decode().splitlines()[-1] for result in results if result.returncode]


sys.exit(main(run_scenario))
