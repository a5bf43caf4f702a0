"""After an accepted ledger loss has undone a device's enrollment, `account transfer` must debit the account that it shows, or fail."""

import shutil
import signal
import time
from decimal import Decimal

from harness.ledger import IS_CONTROL, require_value, run_main, wait_until


def run_test(network):
    network.create_nodes(ledger_count=3)
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)
    phrase = network.run_json("init")["recovery_phrase"]
    recipient = network.run_json("account", "--key-file", "recipient.key")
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

    balance = Decimal(network.run_json("account", profile="second")["balance"])
    result = network.run_command("account", "transfer", recipient["account"], 5, profile="second")
    paid = balance - Decimal(network.run_json("account", profile="second")["balance"])
    received = Decimal(network.run_json("account", "--key-file", "recipient.key")["balance"])
    received -= Decimal(recipient["balance"])
    output = " ".join((result.stdout + result.stderr).split())
    description = f"exit {result.returncode}; the owner paid {paid}, and the recipient got {received}: {output}"
    return paid == received == (0 if result.returncode else 5), description


run_main(run_test)
