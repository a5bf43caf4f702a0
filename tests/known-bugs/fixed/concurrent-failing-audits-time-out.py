"""Each of 8 concurrent audits of a provider that has dropped every blob must yield evidence.

CONTROL=1 runs one audit.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.faults import start_discarding_provider
from harness.migration import IS_CONTROL, Cluster, run_main


def run_test():
    profiles = [f"owner-{index}" for index in range(1 if IS_CONTROL else 8)]
    with Cluster(provider_count=3) as cluster, ThreadPoolExecutor(len(profiles)) as executor:
        for profile in profiles:
            cluster.get_json(profile, "init")
            cluster.get_json(profile, "append", "-", stdin=os.urandom(50_000))
        time.sleep(1)
        start_discarding_provider(cluster, 0, "Honest")
        exit_codes = list(executor.map(lambda profile: cluster.run_command(profile, "audit").returncode, profiles))
        return set(exit_codes) == {3}, f"the audits exited {exit_codes}"


run_main(run_test)
