"""The journal ends in data_directory. Another program fills that disk while the providers are stopped.
The extra disks have 8 GiB free.

The providers must serve reads, as before the restart. CONTROL=1 omits the restart.
"""

import os
import subprocess
import sys
import time

from harness.ledger import IS_CONTROL, run_main


def run_shell(nodes, script):
    for node in nodes:
        subprocess.run(["sh", "-ec", script], cwd=node.directory, check=True)


def stop_nodes(nodes):
    for node in nodes:
        node.stop_process()


def restart_nodes(nodes):
    """Returns whether each of `nodes` is healthy after 5 s."""
    stop_nodes(nodes)
    for node in nodes:
        node.start_process()
    time.sleep(5)
    return [node.is_healthy() for node in nodes]


def run_test(network):
    network.create_nodes(ledger_count=1, provider_settings="extra_data_directories = ['extra']\n")
    providers = network.providers
    # A tmpfs size allocates no memory.
    run_shell(
        providers, "mkdir -p data extra; mount -t tmpfs -o size=9G none data; mount -t tmpfs -o size=8G none extra"
    )
    network.cleanups.append(lambda: (stop_nodes(providers), run_shell(providers, "umount -ql data extra || true")))
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(providers)
    network.run_json("init")
    sequence = network.run_json("append", "-", input="first entry")["sequence"]
    time.sleep(3)
    if not IS_CONTROL:
        stop_nodes(providers)
    run_shell(providers, "mount -o remount,size=8M data")
    for node in providers:
        script = "exec 2> /dev/null >> data/filler; while :; do printf %65536s; done"
        filler = subprocess.Popen(["timeout", "25", "sh", "-c", script], cwd=node.directory)
        network.cleanups.append(filler.terminate)
    time.sleep(3)
    if not IS_CONTROL:
        restart_nodes(providers)
    read = network.run_command("read", sequence, "--timeout", "10s")
    states = [node.is_healthy() for node in providers]
    return read.stdout == "first entry" and all(states), f"healthy: {states}, read exits {read.returncode}"


if sys.argv[1:] != ["--in-namespace"]:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, "-u", __file__, "--in-namespace"])
run_main(run_test)
