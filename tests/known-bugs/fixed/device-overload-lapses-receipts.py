"""W6: new devices that overload the nodes' CPU lapse no receipt.

The script runs in a network namespace of its own, and needs root. CONTROL=1 starts few sessions.
"""

import json
import os
import subprocess
import sys

from harness.links import IS_CONTROL, run_main


def run_test(cluster):
    options = f"--providers 3 --sessions {20 if IS_CONTROL else 400} --duration 25s --overload --generator-threads 2"
    options += f" --server-cpus {max(os.sched_getaffinity(0))} --json --dir {cluster.directory}"
    result = subprocess.run(["bucketlog-bench", "run", *options.split()], stdout=subprocess.PIPE)
    counts = json.loads(result.stdout)["violations"]["counts"]
    return int("lapsed_receipt" in counts), f"violations: {counts}"


if sys.argv[1:] != ["--in-namespace"]:
    os.execvp("unshare", ["unshare", "--net", sys.executable, __file__, "--in-namespace"])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
run_main(run_test)
