"""A device on d96856e that is given the index of an unfinished import saves writes that no other device sees.

CONTROL=1 gives it no index.
"""

from harness.archives import IS_CONTROL, Cluster, Device, main


def run_scenario():
    cluster = Cluster()
    desktop, laptop = Device(cluster, "desktop"), Device(cluster, "laptop", "bucketlog-d96856e")
    phrase = desktop.run_json("init")["recovery_phrase"]
    desktop.run_json("append", "-", stdin="archived")
    desktop.run_json("export", "archive")
    if desktop.run_command("import", "archive", "--term", "300d", "--max-cost", 0, check=False).returncode != 1:
        raise RuntimeError("the import did not stop at its cost")
    options = [] if IS_CONTROL else ["--bucket-index", 1]
    laptop.run_command("init", "--recover", *options, stdin=phrase, check=False)
    if laptop.run_command("append", "-", stdin="saved", check=False).returncode != 0:
        return []
    is_visible = desktop.run_command("read", 1, check=False).stdout == b"saved"
    return [] if is_visible else ["the current bucket lacks the laptop's saved write"]


main(run_scenario)
