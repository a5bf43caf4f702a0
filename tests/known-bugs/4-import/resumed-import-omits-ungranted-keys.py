"""A resumed import that drops the grants must name them in `ungranted_keys`.

The first import gets SIGTERM during its last 10 s, in which it waits for the lost bucket. CONTROL=1 does not interrupt it.
"""

import json
import signal
import time

from harness.archives import IS_CONTROL, Cluster, Device, main


def run_scenario():
    cluster = Cluster(provider_count=5)
    owner, guest, observer = [Device(cluster, name) for name in ("owner", "guest", "observer")]
    phrase = owner.run_json("init", "--providers", cluster.format_providers(0, 1, 2))["recovery_phrase"]
    key = guest.run_json("key")["key"]
    owner.run_command("grant", key)
    owner.put_file("note.txt", b"note")
    archive_size = owner.run_json("export", "backup.archive")["size"]
    for name in ("provider-0", "provider-1"):
        cluster.run_command("stop", name)
    arguments = ["import", "backup.archive", "--providers", cluster.format_providers(2, 3, 4)]
    if not IS_CONTROL:
        process = owner.start_command(*arguments)
        time.sleep(4)
        observer.run_command("init", "--recover", "--bucket-index", 1, stdin=phrase)
        while observer.run_json("head")["size"] <= archive_size and process.poll() is None:
            time.sleep(0.2)
        process.send_signal(signal.SIGTERM)
        if process.wait() == 0:
            raise RuntimeError("the first import was not interrupted")
    result = owner.run_command("--json", *arguments)
    ungranted_keys, writers = json.loads(result.stdout)["ungranted_keys"], owner.run_json("grants")["writers"]
    return (
        []
        if key in ungranted_keys + writers
        else [
            f"the guest lost access silently: ungranted_keys {ungranted_keys}, writers {writers}, stderr {result.error_text!r}"
        ]
    )


main(run_scenario)
