"""The ledger's clocks step by up to 10 minutes, in both directions, while its nodes are killed and paused.

Ledger time must keep pace with real time without passing the fastest clock, the escrow must pay only for that time, and
receipts that were honored must yield no evidence. It needs faketime. CONTROL=1 omits the steps.
"""

import itertools
import random
import signal
import subprocess
import time

from harness.migration import IS_CONTROL, Cluster, run_main

NODES = ["ledger-0", "ledger-1", "ledger-2"]
MAX_OFFSET_S = 0 if IS_CONTROL else 600
TERM_S = 30 * 86_400
TOLERANCE_S = 5


def run_test():
    generator = random.Random(1)
    with Cluster(provider_count=3, ledger_count=3, market={"billing_period_ms": 1000}) as cluster:
        library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
        environment = {"LD_PRELOAD": library, "FAKETIME_CACHE_DURATION": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}

        def set_offset(node, offset_s):
            (cluster.directory / "offset.new").write_text(f"{offset_s:+}\n")
            (cluster.directory / "offset.new").replace(cluster.directory / f"offset-{node}")

        def start_nodes(nodes):
            for node in nodes:
                path = str(cluster.directory / f"offset-{node}")
                cluster.start_nodes(
                    node, should_wait=False, environment={**environment, "FAKETIME_TIMESTAMP_FILE": path}
                )

        def read_lead_s():
            return max(cluster.read_metric(node, "ledger_time_ms") or 0 for node in NODES) / 1000 - time.time()

        for node in NODES:
            set_offset(node, 0)
        cluster.kill_nodes(*NODES)
        start_nodes(NODES)
        cluster.get_json("owner", "--timeout", "60s", "init")
        start_escrow, start_time = float(cluster.get_json("owner", "status")["escrow"]), time.time()
        leads_s = []
        for index in range(12):
            nodes = NODES if index % 2 else [generator.choice(NODES)]
            is_paused = index % 3 == 0
            if is_paused:
                cluster.send_signal(signal.SIGSTOP, *nodes)
            else:
                cluster.kill_nodes(*nodes)
            offset_s = MAX_OFFSET_S - generator.choice([0, 6, 12, 600]) if MAX_OFFSET_S else 0
            for node in NODES:
                set_offset(node, offset_s)
            cluster.get_json("owner", "append", "-", stdin=b"entry")
            time.sleep(6)
            if is_paused:
                cluster.send_signal(signal.SIGCONT, *nodes)
            else:
                start_nodes(nodes)
            cluster.get_json("owner", "--timeout", "60s", "status")
            time.sleep(4)
            leads_s.append(round(read_lead_s()))
        paid_s = (1 - float(cluster.get_json("owner", "status")["escrow"]) / start_escrow) * TERM_S
        elapsed_s, evidence = time.time() - start_time, cluster.get_json("owner", "dispute")["evidence"]
        is_correct = (
            max(leads_s) <= MAX_OFFSET_S + TOLERANCE_S
            and all(later >= earlier - TOLERANCE_S for earlier, later in itertools.pairwise(leads_s))
            and paid_s <= elapsed_s + MAX_OFFSET_S + TOLERANCE_S
            and not evidence
        )
        return is_correct, f"leads of {leads_s} s; paid for {paid_s:.0f} s in {elapsed_s:.0f} s; evidence {evidence}"


run_main(run_test)
