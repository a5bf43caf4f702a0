"""A provider that returns from an outage may copy what it missed, and so reports no entries as undelivered.

max_recovery_time shortens the lag period from an hour to 100 s. Provider 0 is killed in a lag period that a pause has opened,
and returns 2 s before that one expires. CONTROL=1 leaves out the pause.
"""

# Race: the catch-up must outlast the period and the peers' leases of 5 s.

import os
import subprocess
import time

from harness.links import IS_CONTROL, run_main

REPORT_MESSAGE = "reported entries that no peer supplies"


def run_test(cluster):
    rows = [] if IS_CONTROL else ["2000,pause,provider-0", "9000,resume,provider-0"]
    rows += ["10000,kill,provider-0", "107000,start,provider-0"]
    faults_path = cluster.directory / "faults.csv"
    faults_path.write_text("\n".join(["time_ms,action,target,argument", *rows]) + "\n")
    cpus = sorted(os.sched_getaffinity(0))
    options = (
        "--providers 3 --ledger-nodes 3 --buckets 60000 --rate 2000 --blob-size 64..256 --duration 108s --overload"
    )
    options += f" --repair-delay 30m --generator-threads 2 --provider-setting threads=1 --server-cpus {cpus[-1]}"
    options += f' --ledger-setting max_recovery_time="100s" --faults {faults_path} --dir {cluster.directory} --keep'
    environment = {key: value for key, value in cluster.environment.items() if key != "BUCKETLOG_NETWORK"}
    with subprocess.Popen(
        ["bucketlog-bench", "run", *options.split()],
        env=environment,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        text=True,
    ) as load:
        try:
            if not any("provider-0: Start" in line for line in load.stderr):
                raise RuntimeError("the benchmark did not restart provider 0")
            time.sleep(45)
        finally:
            load.terminate()
            load.communicate()
    log = next(cluster.directory.glob("bucketlog-bench-*/nodes/provider-0/node.log")).read_text()
    report_count = log.count(REPORT_MESSAGE)
    return int(report_count > 0), f"the returned provider reported undelivered entries in {report_count} buckets"


run_main(run_test)
