"""Providers whose data was copied to a volume start without it, on the old copy, while the ledger is down.

No sequence number may be saved twice. CONTROL=1 keeps the volumes mounted.
"""

import json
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
    """Returns whether each of `nodes` still runs after 5 s."""
    stop_nodes(nodes)
    for node in nodes:
        node.start_process()
    time.sleep(5)
    return [node.is_running() for node in nodes]


def run_test(network):
    network.create_nodes(ledger_count=1)
    providers = network.providers
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(providers)
    network.run_json("init", "--recover", input=network.run_json("init")["recovery_phrase"], profile="phone")
    network.run_json("append", "-", input="first entry", profile="phone")
    stop_nodes(providers)
    run_shell(providers, "mkdir volume; mount -t tmpfs none volume; cp -a data/. volume; mount --bind volume data")
    network.cleanups.append(lambda: (stop_nodes(providers), run_shell(providers, "umount -q data volume || true")))
    network.start_nodes(providers)
    saved = {"laptop entry": network.run_json("append", "-", input="laptop entry")["sequence"]}
    time.sleep(3)
    stop_nodes(providers + network.ledger_nodes)

    unmounted = [] if IS_CONTROL else providers
    run_shell(unmounted, "umount data")
    print("running without the ledger:", restart_nodes(providers))
    result = network.run_command("--json", "append", "-", input="phone entry", profile="phone")
    if result.returncode == 0:
        saved["phone entry"] = json.loads(result.stdout)["sequence"]
    network.start_nodes(network.ledger_nodes)
    time.sleep(5)
    stop_nodes(providers)
    run_shell(unmounted, "mount --bind volume data")
    print("running with the volumes:", restart_nodes(providers))
    actual = {text: network.run_command("read", sequence).stdout for text, sequence in saved.items()}
    print("phone:", network.run_command("head", profile="phone").stderr.strip())
    return all(text == answer for text, answer in actual.items()), f"saved {saved}, and read {actual}"


if sys.argv[1:] != ["--in-namespace"]:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, "-u", __file__, "--in-namespace"])
run_main(run_test)
