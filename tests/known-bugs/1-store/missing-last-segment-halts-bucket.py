"""The providers start on a copy of their extra disks that lacks only the last segment, and refuse it.

Once every file is present, the bucket must work. CONTROL=1 omits the refused start.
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
        providers, "mkdir -p data extra; mount -t tmpfs -o size=4G none data; mount -t tmpfs -o size=8G none extra"
    )
    network.cleanups.append(lambda: (stop_nodes(providers), run_shell(providers, "umount -q data extra || true")))
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(providers)
    network.run_json("init")
    network.run_json("append", "-", input="first entry")
    restart_nodes(providers)
    network.run_json("append", "-", input="second entry")
    sequence = network.run_json("append", "-", input="last entry")["sequence"]
    time.sleep(3)
    stop_nodes(providers)
    run_shell(providers, "mkdir uncopied; mv extra/journal/$(ls extra/journal | tail -1) uncopied")
    if not IS_CONTROL:
        restart_nodes(providers)
        print("exit codes without the segment:", [node.process.poll() for node in providers])
        stop_nodes(providers)
    run_shell(providers, "mv uncopied/* extra/journal")
    states = restart_nodes(providers)
    if not any(states):
        run_shell(providers, "touch data/accept-disk")
        restart_nodes(providers)
    read = network.run_command("read", sequence, "--timeout", "15s")
    append = network.run_command("append", "-", "--timeout", "20s", input="later entry")
    is_correct = read.stdout == "last entry" and append.returncode == 0
    return (
        is_correct,
        f"with intact journals, healthy: {states}, read exits {read.returncode}, append {append.returncode}",
    )


if sys.argv[1:] != ["--in-namespace"]:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, "-u", __file__, "--in-namespace"])
run_main(run_test)
