"""Providers with an extra disk are killed, start once on a snapshot of the data volume from their latest run, and exit.

Once the volumes return, every saved entry must be readable. CONTROL=1 omits the start on the snapshots.
"""

# Race: the loss depends on the file systems of the snapshot and the extra directory, presumably on their free space.

import os
import signal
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
    """Returns whether each of `nodes` still runs after 5 s."""
    stop_nodes(nodes)
    for node in nodes:
        node.start_process()
    time.sleep(5)
    return [node.is_running() for node in nodes]


def run_test(network):
    network.create_nodes(ledger_count=1)
    providers = network.providers
    run_shell(providers, """mkdir extra volume; echo "extra_data_directories = ['$PWD/extra']" >> provider.toml""")
    run_shell(providers, "mkdir -p data snapshot; mount -t tmpfs none volume; mount --bind volume data")
    network.cleanups.append(lambda: (stop_nodes(providers), run_shell(providers, "umount -q data volume || true")))
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(providers)
    network.run_json("init")
    network.run_json("append", "-", input="first entry")
    for node in providers:
        run_shell([node], f"kill -STOP {node.process.pid}; cp -a volume/. snapshot; kill -CONT {node.process.pid}")
    for index in range(10):
        sequence = network.run_json("append", "-", input=f"entry {index}")["sequence"]
    time.sleep(3)
    for node in providers:
        node.stop_process(signal.SIGKILL)

    if not IS_CONTROL:
        run_shell(providers, "umount data; mount --bind snapshot data")
        print("running on the snapshots:", restart_nodes(providers))
        stop_nodes(providers)
        run_shell(providers, "umount data; mount --bind volume data")
    states = restart_nodes(providers)
    print("running with the volumes:", states)
    if not all(states):
        run_shell(providers, "touch data/accept-disk")
        print("running with accept-disk:", restart_nodes(providers))
    if network.run_command("read", sequence).stdout == "entry 9":
        return True, "the last saved entry is readable"
    salvage = network.run_command("export", "rest.archive", "--salvage")
    return False, f"entry {sequence} is unreadable, and a salvage exits {salvage.returncode}: {salvage.stderr.strip()}"


if sys.argv[1:] != ["--in-namespace"]:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, "-u", __file__, "--in-namespace"])
run_main(run_test)
