"""Undoing an import must keep a folder that the replaced vault has. CONTROL=1 revokes no device."""

from harness.files import IS_CONTROL, Device, main


def run_scenario(root):
    laptop, tablet, friend = (Device(root, name) for name in ("laptop", "tablet", "friend"))
    phrase = laptop.run_json("init")["recovery_phrase"]
    laptop.run_json("put", "-", "own", stdin=b"own")
    friend.run_json("init")
    friend.run_json("put", "-", "Trip/plan", stdin=b"plan")
    laptop.run_json("export", root / "first")
    laptop.run_json("import", root / "first")
    tablet.run_json("init", "--recover", "--device-name", "tablet", stdin=phrase.encode())
    invitation = friend.run_json("share", "Trip", laptop.run_json("identity")["identity"])["invitation"]
    tablet.run_json("accept", invitation, "Trip")
    if not IS_CONTROL:
        laptop.run_json("devices", "revoke", "tablet")
    laptop.run_json("export", root / "second")
    laptop.run_json("import", root / "second")
    expected_paths = laptop.list_paths()
    laptop.run_json("switch", "--bucket-index", 1)
    paths = laptop.list_paths()
    return [] if paths == expected_paths else [f"switch changed {expected_paths} to {paths}"]


if __name__ == "__main__":
    raise SystemExit(main(run_scenario))
