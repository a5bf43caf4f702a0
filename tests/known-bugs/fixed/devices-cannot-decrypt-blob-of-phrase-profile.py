"""An owner's device must decrypt a blob that a profile with the recovery phrase has appended during a short outage.

The writer stores the phrase, as each profile of release 0.3 does. CONTROL=1 leaves the outage out.
"""

import os
import signal
import threading

from harness.migration import Cluster, run_main

IS_CONTROL = os.environ.get("CONTROL") == "1"
# It exceeds the 3 s for which `append` waits for a fresh checkpoint, and is below the timeout of the append.
OUTAGE_SECONDS = 5


def run_test():
    with Cluster(provider_count=3) as cluster:
        phrase = cluster.get_json("desktop", "init", "--keep-phrase")["recovery_phrase"]
        cluster.get_json("phone", "init", "--recover", stdin=phrase.encode())
        cluster.get_json("desktop", "append", "-", stdin=b"before")
        if not IS_CONTROL:
            cluster.send_signal(signal.SIGSTOP, 0, 1)
            threading.Timer(OUTAGE_SECONDS, cluster.send_signal, (signal.SIGCONT, 0, 1)).start()
        sequence = cluster.get_json("desktop", "--timeout", "60s", "append", "-", stdin=b"during")["sequence"]
        for profile in ("desktop", "phone"):
            cluster.get_json(profile, "append", "-", stdin=b"after")
        result = cluster.run_command("phone", "read", sequence)
        message = f"after `append` exited 0, the device's `read {sequence}` exited {result.returncode}"
        return result.stdout == b"during", f"{message}: {result.stderr.decode().strip()}"


run_main(run_test)
