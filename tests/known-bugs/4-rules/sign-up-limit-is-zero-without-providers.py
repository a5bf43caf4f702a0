"""While every provider is offline, `account create-buckets` must not reject a request for its cost.

CONTROL=1 leaves the providers running.
"""

from harness.ledger import IS_CONTROL, require_value, run_main, wait_until


def run_test(network):
    network.create_nodes(ledger_count=1)
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)
    network.run_json("key")
    request = network.run_json("init", "--request", profile="user")["request"]
    if not IS_CONTROL:
        for provider in network.providers:
            provider.stop_process()

        def are_providers_offline():
            return all(item["status"] == "offline" for item in network.run_json("providers")["providers"])

        require_value(wait_until(are_providers_offline, 60), "the providers stay online")
    result = network.run_command("account", "create-buckets", "-", input=request)
    return "above the limit of 0" not in result.stderr, f"exit {result.returncode}: {result.stderr.strip()}"


run_main(run_test)
