"""`ledger resume --accept-data-loss` continues from a log that predates the replacement of a node.

With CONTROL=1 the operators then repeat the replacement, as the runbook says.
"""

import shutil
import signal

from harness.ledger import IS_CONTROL, Node, run_main, wait_until


def run_test(network):
    network.create_nodes(ledger_count=3, provider_count=0)
    network.start_nodes(network.ledger_nodes)
    first, second, old = network.ledger_nodes
    backup_directory = f"{network.directory}/backup"
    second.stop_process()
    shutil.copytree(f"{second.directory}/data", backup_directory)
    network.start_nodes([second])

    new = Node(network, "ledger", 3)
    network.ledger_nodes.append(new)
    addresses = ["--advertise", new.address, "--http", new.http_address]
    identity = network.run_json("ledger", "init", "--join", "--dir", new.directory, *addresses)["identity"]
    new.start_process()

    def replace_node():
        network.run_json("ledger", "replace", old.id, identity, "--config", first.config_file)
        network.run_json("ledger", "replace", old.id, identity, "--config", second.config_file, "--wait")

    replace_node()
    # The profile stores the new nodes.
    network.run_json("key")
    network.run_json("ledger", "members")
    for node in network.ledger_nodes:
        node.stop_process(signal.SIGKILL)
    for node in network.ledger_nodes:
        shutil.rmtree(f"{node.directory}/data")
    shutil.copytree(backup_directory, f"{second.directory}/data")
    for node in (first, second, new):
        node.start_process()
    wait_until(lambda: all(node.fetch_page("/health")[0] for node in (first, second, new)), 30)
    network.run_json("ledger", "resume", "--accept-data-loss", "--config", first.config_file)
    if IS_CONTROL:
        replace_node()
    is_new_node_healthy = wait_until(new.is_healthy, 20)
    is_listed = identity.split("@")[0] in [node["key"] for node in network.run_json("ledger", "members")["nodes"]]
    first.stop_process()
    is_available = wait_until(lambda: network.run_command("account").returncode == 0, 20)
    description = (
        f"`ledger members` lists the new node: {is_listed}; it is healthy: {bool(is_new_node_healthy)}; "
        f"the ledger answers with one of the three listed nodes stopped: {bool(is_available)}"
    )
    return bool(is_listed and is_new_node_healthy and is_available), description


run_main(run_test)
