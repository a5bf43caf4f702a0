"""An owner's second account is the payer of a small plan, and its renewal restarts a large plan's grace period.

Time is scaled: periods of 1 s, and a grace period of 20 s. With CONTROL=1 the owner renews instead.
"""

import sys
import time
from decimal import Decimal

from harness.market import COMPANY, IS_CONTROL, USER, main, sign_up_user


def run_scenario(network):
    network.start_nodes(3, market={"initial_term_ms": 3000, "billing_period_ms": 1000, "grace_period_ms": 20000})
    network.create_account(USER, 1)
    bucket = sign_up_user(network, network.create_account(COMPANY, 1), network.providers)
    network.run_command(*USER, "fund", "--quota", "10GiB", "--writes", "20GiB")
    before = network.get_json(*USER, "status")
    time.sleep(max(0, before["kept_until_ms"] / 1000 - 2 - time.time()))
    sender = USER if IS_CONTROL else COMPANY
    balance = network.get_balance(sender)
    command = (*USER, "fund") if IS_CONTROL else ("account", *COMPANY, "fund", "-")
    print(network.run_command(*command, "--term", "20s", stdin=bucket.encode(), check=False))
    added_ms = network.get_json(*USER, "status")["kept_until_ms"] - before["kept_until_ms"]
    paid, price = balance - network.get_balance(sender), Decimal(before["monthly_cost"]) * added_ms / (30 * 86_400_000)
    return paid >= price / 3, f"the bucket is kept {added_ms} ms longer, which is worth {price:.9f}; paid: {paid:f}"


if __name__ == "__main__":
    sys.exit(main(run_scenario))
