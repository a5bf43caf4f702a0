"""A user's sign-up request names providers at `max_price`, and the company pays that price now and at each renewal.

With CONTROL=1 the request names providers at the usual price.
"""

import sys
from decimal import Decimal

from harness.market import IS_CONTROL, join_ids, main


def run_scenario(network):
    network.start_nodes(7)
    for provider in network.providers[4:]:
        network.publish_offer(provider, "1", "1")
    company_key, providers = (
        ("--key-file", "company.key"),
        network.providers[:3] if IS_CONTROL else network.providers[4:],
    )
    company = network.create_account(company_key, 100)
    options = ["--request", "--manager", company, "--providers", join_ids(providers)]
    request = network.get_json("--profile", "user", "init", *options)["request"]
    network.run_command("account", *company_key, "create-buckets", "-", stdin=request.encode(), check=False)
    network.run_command("account", *company_key, "renew", "--term", "90d", "--expiring-within", "45d", check=False)
    paid = 100 - network.get_balance(company_key)
    return paid < Decimal("0.3"), f"90 days cost the company {paid} credits; at the median price they cost 0.126"


if __name__ == "__main__":
    sys.exit(main(run_scenario))
