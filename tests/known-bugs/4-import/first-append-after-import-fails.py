"""A device's first `append` of new bytes must follow an import, also if `rm` ran since that device's last command.

By default, two primaries of the replaced bucket are paused for 6 s. With TRIGGER=delete there is no fault, and the owner
deletes the replaced bucket as the guide describes. CONTROL=1 omits `rm`.
"""
# Race: the device's request for the head must time out before the paused primaries resume.

import os
import signal
import threading
import time

from harness.migration import IS_CONTROL, Cluster, run_main


def run_test():
    with Cluster(provider_count=5) as cluster:
        created = cluster.get_json("owner", "init", "--providers", cluster.join_ids(0, 1, 2))
        cluster.get_json("device", "init", "--recover", stdin=created["recovery_phrase"].encode())
        cluster.get_json("device", "append", "-", stdin=b"first entry")
        (cluster.directory / "file").write_bytes(b"contents" * 100_000)
        cluster.get_json("owner", "put", "file")
        if not IS_CONTROL:
            cluster.get_json("owner", "rm", "file")
        cluster.get_json("owner", "export", "archive")
        cluster.get_json("owner", "import", "archive", "--providers", cluster.join_ids(2, 3, 4))
        if os.environ.get("TRIGGER") == "delete":
            cluster.get_json("owner", "delete-bucket", created["bucket"])
            time.sleep(2)
        else:
            cluster.send_signal(signal.SIGSTOP, 0, 1)
            threading.Timer(6, cluster.send_signal, (signal.SIGCONT, 0, 1)).start()
        result = cluster.run_command("device", "append", "-", stdin=b"bytes that were never appended")
        return result.returncode == 0, cluster.describe_result(result)


run_main(run_test)
