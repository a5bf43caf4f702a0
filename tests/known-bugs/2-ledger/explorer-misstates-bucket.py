"""The explorer must say that a bucket is replaced, and must not call a deleted bucket paid.

CONTROL=1 checks the page of a live bucket.
"""

import time
import urllib.request

from harness.archives import IS_CONTROL, Cluster, Device, main


def run_scenario():
    cluster = Cluster()
    device = Device(cluster, "desktop")
    bucket = device.run_json("init")["bucket"]
    device.put_file("note.txt", b"note")
    url = next(node["http_url"] for node in cluster.run_command("status")["nodes"] if node["role"] == "ledger")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def fetch_page():
        time.sleep(2)
        return opener.open(f"{url.rstrip('/')}/buckets?id={bucket}", timeout=10).read().decode()

    if ">Paid<" not in fetch_page():
        raise RuntimeError("the page of a live bucket does not say Paid")
    if IS_CONTROL:
        return []
    failures = []
    device.run_command("export", "backup.archive")
    device.run_command("import", "backup.archive")
    if "replaced" not in fetch_page().lower():
        failures.append("the page of a replaced bucket does not say so")
    device.run_command("delete-bucket", bucket)
    if ">Paid<" in fetch_page():
        failures.append("the page of a deleted bucket says Paid")
    return failures


main(run_scenario)
