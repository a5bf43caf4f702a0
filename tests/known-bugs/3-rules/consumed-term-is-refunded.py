"""`delete-bucket` gives the owner's prepayment to a payer whose term has ended.

CONTROL=1 lets the owner pay after the payer's term has ended.
"""

import sys
import time

from harness.market import COMPANY, IS_CONTROL, USER, main, sign_up_user


def run_scenario(network):
    network.start_nodes(3, market={"initial_term_ms": 15000, "billing_period_ms": 1000})
    bucket = sign_up_user(network, network.create_account(COMPANY, 1), network.providers)
    network.create_account(USER, 100)
    if IS_CONTROL:
        time.sleep(18)
    network.run_command(*USER, "fund", "--term", "30d")
    if not IS_CONTROL:
        time.sleep(18)
    balance = network.get_balance(COMPANY)
    network.run_command(*USER, "delete-bucket", bucket)
    refund = network.get_balance(COMPANY) - balance
    return refund == 0, f"the company, whose term has ended, was refunded {refund:f} credits"


if __name__ == "__main__":
    sys.exit(main(run_scenario))
