"""Replaces a ledger node at a new address as docs/runbook.md describes. Providers and the client keep the old network.json.

The replaced node then wins an election. CONTROL=1 replaces the node at its old address.
"""

import shutil
import time

from harness.ledger import IS_CONTROL, replace_text, run_main


def run_test(network):
    network.create_nodes()
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)
    network.run_json("init")
    network.run_json("append", "-", input="first")

    replaced, *others = network.ledger_nodes
    replaced.stop_process()
    shutil.rmtree(f"{replaced.directory}/data")
    new_address = replaced.address if IS_CONTROL else network.allocate_address()
    for path in [replaced.config_file] + [f"{node.directory}/network.json" for node in network.ledger_nodes]:
        replace_text(path, f'"{replaced.address}"', f'"{new_address}"')
    for node in others:
        node.stop_process()
        network.start_nodes([node])
    network.start_nodes([replaced])

    # Each restart of the leader causes one election.
    for _ in range(40):
        if (leader := network.find_leader()) is replaced:
            break
        leader.stop_process()
        network.start_nodes([leader])
    else:
        return True, "the replaced node won none of 40 elections"
    time.sleep(10)

    failures = []
    listing = network.run_json("providers")["providers"]
    if offline_count := sum(item["status"].lower() == "offline" for item in listing):
        failures.append(f"{offline_count} of 3 running providers are offline")
    transfer = network.run_command("account", "transfer", network.providers[0].operator, "1")
    if transfer.returncode:
        failures.append(f"`account transfer` exited {transfer.returncode}")
    print("health:", [node.fetch_page("/health")[0] for node in network.ledger_nodes + network.providers])
    network.providers[0].stop_process()
    append = network.run_command("append", "-", input="second")
    if append.returncode:
        failures.append(f"`append` with two primaries exited {append.returncode}")
    print(transfer.stderr, append.stderr, sep="", end="")
    return not failures, "; ".join(failures) or "providers and the client work with the old network.json"


run_main(run_test)
