"""An owner buys 120 months, writes 100 months' allowance at once, deletes the bucket, and pays for one day.

CONTROL=1 omits `delete-bucket`. Storage is free here, so that the net payment is for writes alone.
"""

import os
import sys
import time
from decimal import Decimal

from harness.market import IS_CONTROL, main


def run_scenario(network):
    network.start_nodes(3, market={"initial_plan": {"quota_bytes": 1 << 30, "monthly_write_bytes": 1 << 18}})
    for provider in network.providers:
        network.publish_offer(provider, "0", "1")
    user = ("--profile", "user")
    network.create_account(user, 10)
    bucket = network.get_json(*user, "init")["bucket"]
    network.run_command(*user, "fund", "--term", "3599d")
    time.sleep(1)
    for _ in range(25):
        network.run_command(*user, "append", "-", stdin=os.urandom(1 << 20), check=False)
    byte_count = network.get_json(*user, "head")["byte_count"]
    if not IS_CONTROL:
        network.run_command(*user, "delete-bucket", bucket, "--current")
    paid, price = 10 - network.get_balance(user), Decimal(3 * byte_count) / (1 << 30)
    return paid >= price * Decimal(
        "0.95"
    ), f"{byte_count} written bytes have a price of {price:.6f}; the owner paid {paid:f}"


if __name__ == "__main__":
    sys.exit(main(run_scenario))
