"""While ledger time is ahead of the clocks, a receipt from just after a ledger outage is saved late without evidence.

It needs faketime. CONTROL=1 omits the earlier error of the ledger's clock.
"""

# Race: the receipt must be issued within about 4 s of the ledger's restart.

import json
import signal
import subprocess
import time

from harness.migration import IS_CONTROL, Cluster, run_main


def run_test():
    with Cluster(provider_count=3) as cluster:
        library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
        offset = "+0" if IS_CONTROL else "+10m"
        environment = {"LD_PRELOAD": library, "FAKETIME": offset, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
        cluster.kill_nodes("ledger-0")
        cluster.start_nodes("ledger-0", environment=environment)
        cluster.get_json("owner", "init")
        time.sleep(5)
        cluster.kill_nodes("ledger-0")
        time.sleep(40)

        path = cluster.directory / "receipt.json"
        while not path.exists():
            cluster.get_json("owner", "append", "-", "--receipt", path, stdin=b"first")
        leader = cluster.ids.index(json.loads(path.read_text())["receipt"]["proposal"]["proposer"])
        path.unlink()
        followers = [index for index in range(3) if index != leader]
        cluster.start_nodes("ledger-0")
        cluster.send_signal(signal.SIGSTOP, *followers)
        result = cluster.run_command("owner", "--timeout", "2s", "append", "-", "--receipt", path, stdin=b"late")
        assert result.returncode == 4 and path.exists(), f"no receipt: {cluster.describe_result(result)}"
        time.sleep(38)
        cluster.send_signal(signal.SIGCONT, *followers)
        time.sleep(8)
        result = cluster.get_json("owner", "dispute")
        return len(
            result["evidence"]
        ) == 1, f"the entry was unsaved for 38 s of ledger uptime; `dispute` gives {result}"


run_main(run_test)
