"""After an accepted ledger loss has undone a device's enrollment, its account commands must act on the account that
they show, or fail. CONTROL=1 enrolls the device before the loss.
"""

import shutil
import signal
import time

from harness.ledger import IS_CONTROL, require_value, run_main, wait_until


def run_test(network):
    network.create_nodes(ledger_count=3)
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)
    phrase = network.run_json("init")["recovery_phrase"]
    if IS_CONTROL:
        network.run_json("init", "--recover", profile="second", input=phrase)
    survivor = network.ledger_nodes[0]
    time.sleep(2)
    survivor.stop_process()
    network.find_leader()
    if not IS_CONTROL:
        network.run_json("init", "--recover", profile="second", input=phrase)
    for node in network.ledger_nodes:
        node.stop_process(signal.SIGKILL)
    for node in network.ledger_nodes[1:]:
        shutil.rmtree(f"{node.directory}/data")
    for node in network.ledger_nodes:
        node.start_process()
    require_value(
        wait_until(lambda: all(node.fetch_page("/health")[0] for node in network.ledger_nodes), 30), "no HTTP"
    )
    network.run_json("ledger", "resume", "--accept-data-loss", "--config", survivor.config_file)
    time.sleep(20)

    failures, account = [], network.run_json("account", profile="second")
    result = network.run_command("account", "name-successor", "successor.key", profile="second")
    if result.returncode == 0 and "successor" not in network.run_json("account", profile="second"):
        failures.append("`name-successor` exited 0, but the account has no successor")
    request = network.run_json("init", "--request", profile="other")["request"]
    result = network.run_command("account", "create-buckets", "-", input=request, profile="second")
    if result.returncode == 0 and network.run_json("account", profile="second")["balance"] == account["balance"]:
        failures.append("`create-buckets` exited 0, but the account has not paid")
    return not failures, "; ".join(failures) or "both commands act on the shown account, or fail"


run_main(run_test)
