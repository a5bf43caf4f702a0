"""W4: a retry returns the entry's original position. A `dispute_retention` of 2 s stands for 7 days. CONTROL=1 deletes nothing."""

import subprocess

from harness.migration import IS_CONTROL, Cluster, run_main


def run_test():
    with Cluster(provider_count=3, provider_settings='dispute_retention = "2s"') as cluster:
        command = ["collapsed-retry-has-no-position", cluster.network, "keep" if IS_CONTROL else "delete"]
        result = subprocess.check_output(command, text=True, timeout=120).strip()
        return result == "Ok(0)", f"the retry of entry 0 returns {result}"


run_main(run_test)
