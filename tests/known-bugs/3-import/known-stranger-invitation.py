"""`join` must not silently make a stranger's bucket the profile's. CONTROL=1 joins the owner's invitation."""

from harness.archives import IS_CONTROL, Cluster, Device, main


def run_scenario():
    cluster = Cluster()
    owner, stranger, guest = (Device(cluster, name) for name in ["owner", "stranger", "guest"])
    key = guest.run_json("key")["key"]
    for device in [owner, stranger]:
        device.run_command("init")
    owner_invitation, stranger_invitation = (
        device.run_json("grant", key)["invitation"] for device in [owner, stranger]
    )
    result = guest.run_command("join", owner_invitation if IS_CONTROL else stranger_invitation, check=False)
    if result.returncode != 0 or result.error_text:
        return []
    guest.put_file("secret.txt", b"secret")
    if stranger.run_command("get", "secret.txt", "-", check=False).stdout != b"secret":
        return []
    result = guest.run_command("join", owner_invitation, check=False)
    return [f"the stranger reads the guest's file; joining the owner's bucket afterwards exits {result.returncode}"]


main(run_scenario)
