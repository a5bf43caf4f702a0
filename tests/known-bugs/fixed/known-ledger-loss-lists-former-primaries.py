"""After an accepted ledger loss, a new device must read every saved write, or fail.

The ledger loses a migration, and no provider has its proof: `lookups/` is deleted, as the store's README allows. CONTROL=1
keeps it.
"""

import shutil
import signal
import time

from harness.ledger import IS_CONTROL, require_value, run_main, wait_until


def run_test(network):
    network.create_nodes(ledger_count=3, provider_count=6)
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)
    ids = [node.id for node in network.providers]
    phrase = network.run_json("init", "--providers", ",".join(ids[:3]))["recovery_phrase"]
    network.run_json("put", "-", "before", input="before")
    survivor = network.ledger_nodes[0]
    time.sleep(1)
    survivor.stop_process()
    network.find_leader()
    network.run_json("migrate", "--to", ",".join(ids[3:]))
    network.run_json("put", "-", "after", input="after")
    time.sleep(3)
    for node in network.ledger_nodes + network.providers:
        node.stop_process(signal.SIGKILL)
    for node in network.ledger_nodes[1:]:
        shutil.rmtree(f"{node.directory}/data")
    for node in [] if IS_CONTROL else network.providers:
        shutil.rmtree(f"{node.directory}/data/lookups", ignore_errors=True)
    for node in network.ledger_nodes:
        node.start_process()
    wait_until(lambda: all(node.fetch_page("/health")[0] for node in network.ledger_nodes), 30)
    network.run_json("ledger", "resume", "--accept-data-loss", "--config", survivor.config_file)
    require_value(wait_until(lambda: all(node.is_healthy() for node in network.ledger_nodes), 30), "no healthy ledger")
    for node in network.providers:
        node.start_process()
    results = {}

    def can_recover():
        results["init"] = network.run_command("init", "--recover", profile="new", input=phrase)
        results["get"] = network.run_command("get", "after", "-", profile="new")
        return results["get"].stdout == "after"

    time.sleep(10)
    is_recovered = wait_until(can_recover, 70, interval=2)
    results["first device's put"] = network.run_command("put", "-", "later", input="later")
    summary = {name: (result.returncode, " ".join(result.stderr.split())[:160]) for name, result in results.items()}
    return bool(is_recovered), f"a new device reads the file from after the migration: {bool(is_recovered)}; {summary}"


run_main(run_test)
