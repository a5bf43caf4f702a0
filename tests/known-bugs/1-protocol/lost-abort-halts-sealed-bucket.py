"""A sealed bucket must resume after the ledger has lost the abort of its migration, once all providers run.

Two destinations are slow, so the seal times out. Two old primaries are down at that time. The ledger is then restored
from a backup in which the migration is open, and all providers run with their disks. CONTROL=1 omits that restoration.
"""

# Race: the two old primaries must stop in the 3 s between the seal and its timeout.

import shutil
import signal
import time

from harness.ledger import IS_CONTROL, require_value, run_main


def send_signal(signal_number, *nodes):
    for node in nodes:
        node.process.send_signal(signal_number)


def run_test(network):
    network.create_nodes(ledger_count=1, provider_count=6)
    ledger, sources, destinations = network.ledger_nodes[0], network.providers[:3], network.providers[3:]
    network.start_nodes([ledger])
    network.start_nodes(network.providers)
    network.run_json("init", "--providers", ",".join(node.id for node in sources))
    network.run_json("append", "-", input="first entry")
    send_signal(signal.SIGSTOP, destinations[0])
    network.run_json("migrate", "--to", ",".join(node.id for node in destinations), "--no-wait")
    ledger.stop_process()
    shutil.copytree(f"{ledger.directory}/data", f"{ledger.directory}/backup")
    network.start_nodes([ledger])
    time.sleep(3)
    send_signal(signal.SIGSTOP, *destinations[1:])
    send_signal(signal.SIGCONT, destinations[0])
    time.sleep(1)
    require_value(network.run_command("--timeout", "1s", "append", "-", input="probe").returncode, "there is no seal")
    for node in sources[1:]:
        node.stop_process(signal.SIGKILL)
    time.sleep(6)
    send_signal(signal.SIGCONT, *destinations[1:])
    time.sleep(4)
    if not IS_CONTROL:
        ledger.stop_process(signal.SIGKILL)
        shutil.rmtree(f"{ledger.directory}/data")
        shutil.copytree(f"{ledger.directory}/backup", f"{ledger.directory}/data")
        ledger.start_process()
        network.run_json("ledger", "resume", "--accept-data-loss", "--config", ledger.config_file)
        network.find_leader()
    network.start_nodes(sources[1:])
    time.sleep(20)
    cancellation = network.run_command("migrate", "--cancel")
    result = network.run_command("--timeout", "60s", "append", "-", input="second entry")
    description = f"an append exited {result.returncode}, and a cancellation gave {cancellation.stderr.strip()!r}"
    return result.returncode == 0, description


run_main(run_test)
