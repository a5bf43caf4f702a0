"""B16: no bucket with three healthy primaries stalls when the ledger hangs just after a primary's pause. CONTROL=1 stops the ledger before the load."""

# Race: two primaries must propose in one round before the ledger has been silent for 450 ms.

import os
import signal
import subprocess
import time

from harness.links import IS_CONTROL, run_main


def send_signal(cluster, name, signal_number):
    os.kill(int((cluster.cluster_directory / "nodes" / name / "node.pid").read_text().split()[0]), signal_number)


def run_test(cluster):
    cluster.start_cluster("--providers", 3, "--ledger-nodes", 1, "--window", "300ms")
    command = ["known-two-proposals-wait-for-ledger", cluster.network]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as load:
        if (line := load.stdout.readline().strip()) != "ready":
            raise RuntimeError(line)
        if IS_CONTROL:
            send_signal(cluster, "ledger-0", signal.SIGKILL)
            time.sleep(4)
        print("start", file=load.stdin, flush=True)
        time.sleep(2)
        send_signal(cluster, "provider-0", signal.SIGSTOP)
        time.sleep(0.6)
        if not IS_CONTROL:
            send_signal(cluster, "ledger-0", signal.SIGSTOP)
        send_signal(cluster, "provider-0", signal.SIGCONT)
        if not IS_CONTROL:
            time.sleep(2)
            send_signal(cluster, "ledger-0", signal.SIGKILL)
        output = load.communicate(timeout=90)[0]
    return load.returncode if load.returncode in (0, 1) else 2, output


run_main(run_test)
