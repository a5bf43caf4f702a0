"""A bulk disk answers the first reads of a provider's start, and then hangs. The provider must serve, or exit.

A FIFO without a writer stands for the file whose read hangs. CONTROL=1 leaves that file as it is.
"""

import os

from harness.ledger import IS_CONTROL, run_main, wait_until


def run_test(network):
    network.create_nodes(ledger_count=1, provider_count=1, provider_settings="extra_data_directories = ['bulk']\n")
    provider = network.providers[0]
    os.mkdir(f"{provider.directory}/bulk")
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)
    provider.stop_process()
    if not IS_CONTROL:
        path = f"{provider.directory}/bulk/disk-id.copy"
        os.remove(path)
        os.mkfifo(path)
    provider.start_process()
    has_result = bool(wait_until(lambda: not provider.is_running() or provider.is_healthy(), 45))
    return has_result, f"the provider serves or exits within 45 s: {has_result}"


run_main(run_test)
