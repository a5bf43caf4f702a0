"""`sync` must store a file that is created after `accept` at an empty directory. CONTROL=1 accepts at a new path."""

from harness.archives import IS_CONTROL, ROOT, Cluster, Device, main


def run_scenario():
    cluster = Cluster()
    owner, member = Device(cluster, "owner"), Device(cluster, "member")
    for device in (owner, member):
        device.run_json("init")
    owner.run_json("put", "-", "team/x", stdin="x")
    invitation = owner.run_json("share", "team", member.run_json("identity")["identity"])["invitation"]
    directory = ROOT / "local" / "team"
    (directory.parent if IS_CONTROL else directory).mkdir(parents=True)
    member.run_json("sync", "local")
    member.run_json("accept", invitation, "team")
    directory.mkdir(exist_ok=True)
    (directory / "new").write_text("new")
    result = [member.run_command("sync", "local", check=False) for _ in range(3)][-1]
    is_stored = owner.run_command("get", "team/new", "-", check=False).stdout == b"new"
    return [] if is_stored else [f"the third sync exits {result.returncode}: {result.error_text}"]


main(run_scenario)
