"""`take-over` must collect credits that reach the company's first key after its second key rotation.

CONTROL=1 rotates the key only once.
"""

import json
from decimal import Decimal

from harness.archives import IS_CONTROL, Cluster, Device, main


def run_scenario():
    company = Device(Cluster(), "company")

    def run_account(name, *arguments, check=True):
        return company.run_command("--json", "account", "--key-file", f"{name}.key", *arguments, check=check)

    def get_account(name):
        return json.loads(run_account(name).stdout)

    first_account, second_account = get_account("first")["account"], get_account("second")["account"]
    get_account("treasury")
    run_account("first", "name-successor", "second.key")
    run_account("second", "take-over", first_account)
    run_account("second", "name-successor", "third.key")
    if not IS_CONTROL:
        run_account("third", "take-over", second_account)
    run_account("treasury", "transfer", first_account, 5000)
    # first.key counts as lost, so it only reads the balance below.
    for name, predecessor in [("second", first_account), ("third", first_account), ("third", second_account)]:
        result = run_account(name, "take-over", predecessor, check=False)
        print(f"{name}.key take-over {predecessor:.8}: exit {result.returncode} {result.error_text}")
    balance = Decimal(get_account("first")["balance"])
    return [f"{balance} credits stay in the first account, and no successor can collect them"] if balance else []


main(run_scenario)
