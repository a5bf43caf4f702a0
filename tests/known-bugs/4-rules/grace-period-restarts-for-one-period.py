"""Paying for one billing period near the end of the grace period buys a whole new grace period.

Time is scaled: periods of 1 s, and a grace period of 20 s. With CONTROL=1 the owner pays before the term ends.
"""

import sys
import time
from decimal import Decimal

from harness.market import IS_CONTROL, main


def run_scenario(network):
    network.start_nodes(3, market={"initial_term_ms": 3000, "billing_period_ms": 1000, "grace_period_ms": 20000})
    user = ("--profile", "user")
    network.create_account(user, 1)
    network.run_command(*user, "init")
    before, balance = network.get_json(*user, "status"), network.get_balance(user)
    if not IS_CONTROL:
        time.sleep(21)
    network.run_command(*user, "fund", "--term", "21s" if IS_CONTROL else "1s", check=False)
    added_ms = network.get_json(*user, "status")["kept_until_ms"] - before["kept_until_ms"]
    paid, price = balance - network.get_balance(user), Decimal(before["monthly_cost"]) * added_ms / (30 * 86_400_000)
    return (
        paid >= price / 2,
        f"the providers must keep the bucket {added_ms} ms longer, which is worth {price:.9f}; paid: {paid:f}",
    )


if __name__ == "__main__":
    sys.exit(main(run_scenario))
