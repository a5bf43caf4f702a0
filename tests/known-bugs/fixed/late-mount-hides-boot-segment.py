"""Providers start during a ledger outage on old copies of data_directory, and the volumes are then mounted over them.

After a restart with the volumes, the bucket must work. CONTROL=1 mounts the volumes before the start.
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
    network.cleanups.append(lambda: (stop_nodes(providers), run_shell(providers, "umount -q data data extra || true")))
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(providers)
    network.run_json("init")
    network.run_json("append", "-", input="first entry")
    stop_nodes(providers)
    run_shell(
        providers, "mkdir volume; mount -t tmpfs -o size=4G none volume; cp -a data/. volume; mount --bind volume data"
    )
    network.cleanups.append(lambda: run_shell(providers, "umount -l volume"))
    network.start_nodes(providers)
    sequence = network.run_json("append", "-", input="last entry")["sequence"]
    time.sleep(3)
    stop_nodes(providers + network.ledger_nodes)
    if not IS_CONTROL:
        run_shell(providers, "umount data")
    restart_nodes(providers)
    if not IS_CONTROL:
        run_shell(providers, "mount --bind volume data")
    network.start_nodes(network.ledger_nodes)
    time.sleep(6)
    states = restart_nodes(providers)
    if not any(states):
        run_shell(providers, "touch data/accept-disk")
        restart_nodes(providers)
    read = network.run_command("read", sequence, "--timeout", "8s")
    append = network.run_command("append", "-", "--timeout", "8s", input="later entry")
    is_correct = read.stdout == "last entry" and append.returncode == 0
    return is_correct, f"with the volumes, healthy: {states}, read exits {read.returncode}, append {append.returncode}"


if sys.argv[1:] != ["--in-namespace"]:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, "-u", __file__, "--in-namespace"])
run_main(run_test)
