"""The owner must be able to import a read-only guest's archive on another network. CONTROL=1 lets the owner export.

The owner's profile has used the first network, so it knows that network's ID.
"""

from harness.archives import IS_CONTROL, Cluster, Device, main


def run_scenario():
    first_cluster, second_cluster = Cluster("first"), Cluster("second")
    owner, guest = Device(first_cluster, "owner"), Device(first_cluster, "guest")
    owner.run_command("init")
    owner.put_file("note.txt", b"note")
    guest.run_command("join", owner.run_json("grant", guest.run_json("key")["key"], "--read-only")["invitation"])
    (owner if IS_CONTROL else guest).run_command("export", "backup.archive")
    first_cluster.run_command("down")
    owner.run_command("verify", "backup.archive")
    result = Device(second_cluster, "owner").run_command("import", "backup.archive", check=False)
    # An error that names a further option, for the source's genesis file, is also correct.
    if result.returncode == 0 or "--" in result.error_text.replace("--network", ""):
        return []
    return [f"`import` exited {result.returncode}: {result.error_text}"]


main(run_scenario)
