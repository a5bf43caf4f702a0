"""While ledger time is ahead of the ledger's clocks, a receipt from just after an outage is saved late without evidence.

TRIGGER=pause (default) pauses the providers during the outage. TRIGGER=fast leaves their clocks 20 minutes ahead.
It needs faketime. CONTROL=1 omits TRIGGER.
"""

# Race: the receipt must be issued within about 4 s of the end of the outage.

import json
import os
import signal
import subprocess
import time

from harness.migration import IS_CONTROL, Cluster, run_main

TRIGGER = None if IS_CONTROL else os.environ.get("TRIGGER", "pause")


def restart_with_offset(cluster, offset, *nodes):
    library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    environment = {"LD_PRELOAD": library, "FAKETIME": offset, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    cluster.kill_nodes(*nodes)
    cluster.start_nodes(*nodes, environment=environment)


def run_test():
    with Cluster(provider_count=3) as cluster:
        restart_with_offset(cluster, "+10m", "ledger-0")
        if TRIGGER == "fast":
            restart_with_offset(cluster, "+20m", 0, 1, 2)
        cluster.get_json("owner", "init")
        time.sleep(5)
        paused = range(3) if TRIGGER == "pause" else ()
        cluster.send_signal(signal.SIGSTOP, *paused)
        cluster.kill_nodes("ledger-0")
        stop_time_ms = (time.time() + 600) * 1000
        time.sleep(40)
        cluster.start_nodes("ledger-0")
        cluster.send_signal(signal.SIGCONT, *paused)
        time.sleep(1)

        path = cluster.directory / "receipt.json"
        while not path.exists():
            cluster.get_json("owner", "append", "-", "--receipt", path, stdin=b"first")
        leader = cluster.ids.index(json.loads(path.read_text())["receipt"]["proposal"]["proposer"])
        path.unlink()
        followers = [index for index in range(3) if index != leader]
        cluster.send_signal(signal.SIGSTOP, *followers)
        result = cluster.run_command("owner", "--timeout", "2s", "append", "-", "--receipt", path, stdin=b"late")
        assert result.returncode == 4 and path.exists(), f"no receipt: {cluster.describe_result(result)}"
        receipt_time_ms = json.loads(path.read_text())["receipt"]["proposal"]["time_ms"]
        time.sleep(38)
        cluster.send_signal(signal.SIGCONT, *followers)
        time.sleep(8)
        result = cluster.get_json("owner", "dispute")
        offset = (receipt_time_ms - stop_time_ms) / 1000
        message = f"receipt dated {offset:.0f} s after ledger time stopped; the entry was unsaved for 40 s of ledger uptime; `dispute` gives {result}"
        return len(result["evidence"]) == 1, message


run_main(run_test)
