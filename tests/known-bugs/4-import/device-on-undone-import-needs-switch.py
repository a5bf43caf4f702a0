"""A device does not leave an import that d96856e has undone and deleted.

CONTROL=1 leaves out the deletion.
"""

import time

from harness.archives import IS_CONTROL, Cluster, Device, main


def run_scenario():
    cluster = Cluster()
    desktop, laptop = (Device(cluster, name, "bucketlog-d96856e") for name in ["desktop", "laptop"])
    created = desktop.run_json("init")
    desktop.put_file("note", b"text")
    desktop.run_json("export", "archive")
    imported_bucket = desktop.run_json("import", "archive")["bucket"]
    laptop.run_json("init", "--recover", stdin=created["recovery_phrase"])
    desktop.run_json("switch", "--bucket-index", 0)
    if not IS_CONTROL:
        probe = Device(cluster, "probe", desktop.program)
        probe.run_json("init", "--recover", "--bucket-index", 1, stdin=created["recovery_phrase"])
        desktop.run_json("delete-bucket", imported_bucket)
        while probe.run_command("head", "--timeout", "3s", check=False).returncode == 0:
            time.sleep(0.2)
    laptop.program = "bucketlog"
    result = laptop.run_command("--json", "status", check=False)
    if result.returncode == 0 and created["bucket"].encode() in result.stdout:
        return []
    if laptop.run_json("switch")["bucket"] != created["bucket"]:
        raise RuntimeError("the workaround did not select bucket 0")
    return [f"status exited {result.returncode}: {result.error_text}"]


main(run_scenario)
