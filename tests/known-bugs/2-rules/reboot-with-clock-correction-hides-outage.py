"""The ledger's machine reboots, and its clock is set back by the length of the outage. A receipt from the outage is post-dated.

It needs faketime and user namespaces. CONTROL=1 omits the reboot.
"""

import json
import time

from harness.clocks import restart_with_offset, start_after_reboot
from harness.migration import IS_CONTROL, Cluster, run_main


def run_test():
    with Cluster(provider_count=3) as cluster:
        restart_with_offset(cluster, "+40", "ledger-0")
        cluster.get_json("owner", "init")
        time.sleep(5)
        cluster.kill_nodes("ledger-0")
        time.sleep(38)
        path = cluster.directory / "receipt.json"
        while not path.exists():
            cluster.get_json("owner", "append", "-", "--receipt", path, stdin=b"entry")
        if IS_CONTROL:
            cluster.start_nodes("ledger-0")
        else:
            start_after_reboot(cluster, "ledger-0")
        time.sleep(2)
        receipt_time_ms = json.loads(path.read_text())["receipt"]["proposal"]["time_ms"]
        lead_s = (receipt_time_ms - cluster.read_metric("ledger-0", "ledger_time_ms")) / 1000
        return lead_s <= 0, f"2 s after the outage, a receipt from it is dated {lead_s:+.0f} s from ledger time"


run_main(run_test)
