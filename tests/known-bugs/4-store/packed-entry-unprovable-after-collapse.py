"""D3: a deleted entry that is never collapsed loses its proof on all primaries when its pack drops the dispute checkpoints.

CONTROL=1 leaves out the second compaction.
"""

import re
import subprocess
import time

from harness.disks import IS_CONTROL, Cluster, run_main, wait_until

VICTIM_BUCKET, FILLER_BUCKET = 1, 2


def run_test(cluster):
    def run_sdk(*arguments, check=True):
        command = ["packed-entry-unprovable-after-collapse", cluster.network, *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, text=True, timeout=90)
        assert not check or result.returncode == 0, f"{arguments}: {result.stderr}"
        return result

    def compact_journals():
        end = int(run_sdk(FILLER_BUCKET, "append", 40, 100_000).stdout)
        run_sdk(FILLER_BUCKET, "delete", end - 40, end)
        time.sleep(2)

    cluster.start_nodes()
    run_sdk(VICTIM_BUCKET, "append-untimed", 1, 100)
    time.sleep(1.5)
    run_sdk(VICTIM_BUCKET, "append", 40, 100)
    run_sdk(VICTIM_BUCKET, "append", 40, 100)
    run_sdk(VICTIM_BUCKET, "delete", 0, 41)
    time.sleep(1.5)
    # This packs entries 0..41 with the checkpoints of sizes 1 and 41.
    compact_journals()
    run_sdk(VICTIM_BUCKET, "delete", 41, 81)

    def is_collapsed():
        return "no longer kept" in run_sdk(VICTIM_BUCKET, "prove", 80, check=False).stderr

    assert wait_until(is_collapsed, 40), "entries 1..81 were not collapsed"
    run_sdk(VICTIM_BUCKET, "prove", 0)
    time.sleep(5)
    if not IS_CONTROL:
        compact_journals()
    for name in cluster.providers:
        cluster.stop_node(name)
        cluster.start_node(name)
    assert wait_until(lambda: all(map(cluster.is_healthy, cluster.providers)), 30)
    run_sdk(VICTIM_BUCKET, "read", 0, 1)
    result = run_sdk(VICTIM_BUCKET, "prove", 0, check=False)
    failures = re.findall("a read failed.*", cluster.read_log(cluster.providers[0]))[-1:]
    return result.returncode == 0, f"prove(0) exits {result.returncode}: {result.stderr.strip()[:200]} {failures}"


run_main(Cluster(settings='dispute_retention = "12s"\nadmission.source_cpu_percent = 0'), run_test)
