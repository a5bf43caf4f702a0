"""Providers are killed, and start on snapshots from that run while the ledger is down.

No sequence number may be saved twice. CONTROL=1 keeps their data directories.
"""

import json
import signal
import subprocess
import time

from harness.ledger import IS_CONTROL, run_main


def run_shell(node, script):
    subprocess.run(["sh", "-ec", script], cwd=node.directory, check=True)


def run_test(network):
    network.create_nodes(ledger_count=1)
    providers = network.providers
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(providers)
    network.run_json("init", "--recover", input=network.run_json("init")["recovery_phrase"], profile="phone")
    network.run_json("append", "-", input="first entry", profile="phone")
    time.sleep(3)
    for node in providers:
        node.process.send_signal(signal.SIGSTOP)
    for node in providers:
        run_shell(node, "sleep 1; cp -a data snapshot")
    for node in providers:
        node.process.send_signal(signal.SIGCONT)
    sequence = network.run_json("append", "-", input="laptop entry")["sequence"]
    for node in providers + network.ledger_nodes:
        node.stop_process(signal.SIGKILL)

    for node in providers:
        if not IS_CONTROL:
            run_shell(node, "mv data volume; mv snapshot data")
        node.start_process()
    result = network.run_command("--json", "append", "-", "--timeout", "30s", input="phone entry", profile="phone")
    phone_sequence = json.loads(result.stdout)["sequence"] if result.returncode == 0 else None
    return phone_sequence != sequence, f"the laptop saved entry {sequence}, and the phone entry {phone_sequence}"


run_main(run_test)
