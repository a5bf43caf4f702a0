"""An owner writes 8 months' allowance, moves to providers with the same monthly cost but free writes, and deletes the bucket.

It must pay for the written bytes. CONTROL=1 omits the migration.
"""

import os
import sys
import time
from decimal import Decimal

from harness.market import IS_CONTROL, join_ids, main

USER = ("--profile", "user")


def run_scenario(network):
    network.start_nodes(6, market={"initial_plan": {"quota_bytes": 1 << 24, "monthly_write_bytes": 1 << 20}})
    for index, provider in enumerate(network.providers):
        network.publish_offer(provider, *(("0.01", "1") if index < 3 else ("0.0725", "0")))
    network.create_account(USER, 10)
    bucket = network.get_json(*USER, "init", "--providers", join_ids(network.providers[:3]))["bucket"]
    network.run_command(*USER, "fund", "--term", "360d")
    time.sleep(1)
    for _ in range(8):
        network.run_command(*USER, "append", "-", stdin=os.urandom(1 << 20))
    byte_count = network.get_json(*USER, "head")["byte_count"]
    if not IS_CONTROL:
        network.run_command(*USER, "migrate", "--to", join_ids(network.providers[3:]))
    network.run_command(*USER, "delete-bucket", bucket, "--current")
    time.sleep(5)
    paid, price = 10 - network.get_balance(USER), Decimal(3 * byte_count) / (1 << 30)
    return paid >= price * Decimal(
        "0.95"
    ), f"{byte_count} written bytes have a price of {price:.6f}; the owner paid {paid:f}"


if __name__ == "__main__":
    sys.exit(main(run_scenario))
