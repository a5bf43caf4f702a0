"""A sealed bucket takes writes again after an accepted ledger loss gives up its migration. CONTROL=1 loses no record."""

# Race: the ledger must stop between the seal and the activation.

import os
import shutil
import signal
import subprocess
import time

from harness.ledger import IS_CONTROL, require_value, run_main, wait_until


def accept_data_loss(network):
    for node in network.ledger_nodes[2:]:
        shutil.rmtree(f"{node.directory}/data")
    for node in network.ledger_nodes:
        node.start_process()
    arguments = ["ledger", "resume", "--accept-data-loss", "--config", network.ledger_nodes[0].config_file]
    is_resumed = wait_until(lambda: network.run_command(*arguments).returncode == 0, 120, 1)
    require_value(is_resumed, "the ledger has not resumed")
    require_value(
        wait_until(lambda: all(node.is_healthy() for node in network.ledger_nodes), 30), "the ledger is not healthy"
    )


def run_test(network):
    network.create_nodes(provider_count=6)
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)
    ids = [node.id for node in network.providers]
    network.run_json("init", "--providers", ",".join(ids[:3]))
    network.run_json("append", "-", input="first entry")
    for node in [] if IS_CONTROL else network.ledger_nodes[:2]:
        node.stop_process()
    network.find_leader()
    # A destination co-signs the first checkpoint only after a sync.
    command = ["strace", "-fqq", "-o", os.devnull, "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=5s"]
    with subprocess.Popen([*command, *(f"-p{node.process.pid}" for node in network.providers[3:])]) as tracer:
        try:
            time.sleep(0.5)
            network.run_json("migrate", "--to", ",".join(ids[3:]), "--no-wait")
            time.sleep(1.5)
            for node in network.ledger_nodes:
                node.stop_process(signal.SIGKILL)
        finally:
            tracer.send_signal(signal.SIGINT)
    accept_data_loss(network)
    if wait_until(lambda: network.run_command("append", "-", input="later entry").returncode == 0, 40, 1):
        return True, "the bucket takes writes"
    return False, "no append was saved in 40 s"


run_main(run_test)
