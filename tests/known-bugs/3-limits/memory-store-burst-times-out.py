"""An idle, healthy cluster saves a burst of appends within `max_pending_appends`, whatever the client's store.

CONTROL=1 uses a DiskStore in place of the MemoryStore.
"""
# Race: the bug needs an order of events that depends on the machine's speed.

import subprocess

from harness.links import IS_CONTROL, run_main


def run_test(cluster):
    cluster.start_cluster("--providers", 3, "--ledger-nodes", 3, "--relays", 0)
    command = ["memory-store-burst-times-out", cluster.network, *([cluster.directory / "state"] if IS_CONTROL else [])]
    environment = {**cluster.environment, "TOKIO_WORKER_THREADS": "4"}
    output = subprocess.run(command, stdout=subprocess.PIPE, text=True, env=environment, timeout=170, check=True).stdout
    return int(not output.startswith("saved")), output


run_main(run_test)
