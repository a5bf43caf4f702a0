"""O3: with small or deleted entries, a scrub pass takes many times scrub_interval, so damage is not repaired.

CONTROL=1 stores about the same number of journal bytes in large entries.
"""

import os
import subprocess
import time

from harness.disks import IS_CONTROL, Cluster, run_main, wait_until

SCRUB_SECONDS = 20


def run_test(cluster):
    def run_sdk(*arguments):
        command = ["scrub-exceeds-interval", cluster.network, "1", *map(str, arguments)]
        return subprocess.run(command, capture_output=True, text=True, timeout=90, check=True).stdout.strip()

    name = "provider-0"
    cluster.start_nodes()
    size = int(run_sdk("append", 200, 65_536) if IS_CONTROL else run_sdk("append", 20_000, 100))
    prefix = bytes.fromhex(run_sdk("read", size - 1, size, cluster.nodes[name]["id"]))
    cluster.stop_node(name)
    damaged_count = 0
    for path in cluster.get_directory(name).glob("data/journal/*"):
        contents = path.read_bytes()
        damaged_count += contents.count(prefix)
        path.write_bytes(contents.replace(prefix, bytes(byte ^ 0xFF for byte in prefix)))
    assert damaged_count, "the last blob is not in the journal"
    with open(cluster.get_config_path(name), "a") as file:
        file.write(f'scrub_interval = "{SCRUB_SECONDS}s"\n')
    cluster.start_node(name)
    assert wait_until(lambda: cluster.is_healthy(name), 30)
    start_time = time.monotonic()
    timeout = float(os.environ.get("TIMEOUT_SECONDS", 2.5 * SCRUB_SECONDS))
    is_repaired = wait_until(lambda: cluster.get_metric(name, "repaired_entries_total") > 0, timeout)
    elapsed_seconds = time.monotonic() - start_time
    return (
        is_repaired,
        f"is_repaired={is_repaired} after {elapsed_seconds:.0f} s, with scrub_interval {SCRUB_SECONDS} s",
    )


run_main(Cluster(settings="audit_samples_per_second = 0\nadmission.source_cpu_percent = 0"), run_test)
