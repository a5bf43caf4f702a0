"""Replaces two of five ledger nodes at new addresses, in the order of docs/runbook.md, "Replacing a ledger node".

CONTROL=1 replaces one node.
"""

import shutil

from harness.ledger import IS_CONTROL, replace_text, run_main, wait_until


def run_test(network):
    network.create_nodes(provider_count=0)
    network.start_nodes(network.ledger_nodes)
    replaced_count = 1 if IS_CONTROL else 2
    replaced_nodes, others = network.ledger_nodes[:replaced_count], network.ledger_nodes[replaced_count:]
    for node in replaced_nodes:
        node.stop_process()
        shutil.rmtree(f"{node.directory}/data")
        new_address = network.allocate_address()
        for path in [node.config_file, network.network_file] + [
            f"{item.directory}/network.json" for item in network.ledger_nodes
        ]:
            replace_text(path, f'"{node.address}"', f'"{new_address}"')
    for node in others:
        node.stop_process()
        node.start_process()
        if not wait_until(node.is_healthy, 30):
            statuses = [item.fetch_page("/health")[0] for item in others]
            return (
                False,
                f"30 s after the first restart of step 3, /health is {statuses}: {node.fetch_page('/health')[1]!r}",
            )
    network.start_nodes(replaced_nodes)
    return True, "the ledger kept working"


run_main(run_test)
