"""A provider that has dropped every blob must get a verdict, even if it claims a later deletion and then exits.

It is bucketlog-bench with `discard` and `Evade`. CONTROL=1 omits the exit.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.faults import start_discarding_provider
from harness.migration import IS_CONTROL, Cluster, run_main


def run_test():
    with Cluster(provider_count=4) as cluster, ThreadPoolExecutor() as executor:
        cluster.get_json("owner", "init", "--providers", cluster.join_ids(0, 1, 2))
        for _ in range(20):
            cluster.get_json("owner", "append", "-", stdin=os.urandom(50_000))
        (cluster.directory / "note").write_bytes(os.urandom(100_000))
        cluster.get_json("owner", "put", "note")
        cluster.get_json("owner", "rm", "note")
        time.sleep(14)
        start_discarding_provider(cluster, 0, "Evade")
        audit = executor.submit(cluster.run_command, "owner", "audit")
        time.sleep(12)
        if not IS_CONTROL:
            cluster.get_json("operator", "provider", "exit", "--config", cluster.get_config(0))
        exit_code = audit.result().returncode
        time.sleep(35)
        listings = cluster.get_json("owner", "providers")["providers"]
        listing = next(item for item in listings if item["id"] == cluster.ids[0])
        verdict_count = listing["record"]["verdict_count"]
        return verdict_count > 0, f"audit exited {exit_code}; the provider has {verdict_count} verdicts"


run_main(run_test)
