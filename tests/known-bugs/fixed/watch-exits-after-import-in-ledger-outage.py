#!/usr/bin/env python3
"""`sync --watch` must keep running if it learns of an import during a ledger outage.

CONTROL=1 omits the import.
"""

import signal
import subprocess
import time

from harness.archives import IS_CONTROL, ROOT, Cluster, Device, main


def wait_for_file(path):
    deadline = time.monotonic() + 30
    while not path.exists():
        if time.monotonic() > deadline:
            raise RuntimeError(f"{path} was not downloaded within 30 s")
        time.sleep(0.1)


def run_scenario():
    cluster = Cluster()
    desktop, laptop = Device(cluster, "desktop"), Device(cluster, "laptop")
    laptop.run_json("init", "--recover", stdin=desktop.run_json("init")["recovery_phrase"])
    desktop.put_file("first", b"first")
    watcher = laptop.start_command("sync", "directory", "--watch")
    wait_for_file(ROOT / "directory" / "first")
    watcher.send_signal(signal.SIGSTOP)  # The laptop is suspended.
    if not IS_CONTROL:
        desktop.run_json("export", "archive")
        desktop.run_json("import", "archive")
    cluster.run_command("stop", "ledger-0")
    watcher.send_signal(signal.SIGCONT)
    try:
        _, error_text = watcher.communicate(timeout=50)
        return [f"sync --watch exited {watcher.returncode}: {' '.join(error_text.decode().split())}"]
    except subprocess.TimeoutExpired:
        cluster.run_command("start", "ledger-0")
    desktop.put_file("second", b"second")
    wait_for_file(ROOT / "directory" / "second")
    return []


if __name__ == "__main__":
    main(run_scenario)
