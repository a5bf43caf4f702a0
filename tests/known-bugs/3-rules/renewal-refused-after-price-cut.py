"""After a renewal that a price cut made free, a renewal within --max-monthly-cost is refused.

CONTROL=1 omits the renewal during the price cut.
"""

import sys

from harness.market import IS_CONTROL, USER, main


def run_scenario(network):
    network.start_nodes(3)
    network.create_account(USER, 100)
    network.run_command(*USER, "init")
    network.run_command(*USER, "fund", "--term", "90d", "--max-monthly-cost", "0.05")
    for provider in network.providers:
        network.publish_offer(provider, "0.005", "0.001")
    if not IS_CONTROL:
        print(network.get_json(*USER, "fund", "--term", "100d", "--max-monthly-cost", "0.05"))
    for provider in network.providers:
        network.publish_offer(provider, "0.01", "0.002")
    result = network.run_command(*USER, "fund", "--term", "110d", "--max-monthly-cost", "0.05", check=False)
    is_correct = result.returncode == 0 and not result.value["shortened"]
    return (
        is_correct,
        f"fund at the original prices exited {result.returncode}: {result.value} {result.stderr.decode()}",
    )


if __name__ == "__main__":
    sys.exit(main(run_scenario))
