"""A user without credits must be able to share once the payer has submitted the request.

The company's manager key has renewed the vault. With CONTROL=1 its payer key has.
"""

import sys

from harness.market import COMPANY, IS_CONTROL, USER, main, sign_up_user

MANAGER, MEMBER = ("--key-file", "manager.key"), ("--profile", "member")


def run_scenario(network):
    network.start_nodes(3)
    network.create_account(COMPANY, 1000)
    network.create_account(MEMBER, 10)
    network.run_command(*MEMBER, "init")
    bucket = sign_up_user(network, network.create_account(MANAGER, 1000), network.providers)
    network.run_command(*USER, "put", "-", "Trip/plan", stdin=b"plan")
    options = ["--term", "90d", "--max-monthly-cost", "1"]
    network.run_command("account", *(COMPANY if IS_CONTROL else MANAGER), "fund", "-", *options, stdin=bucket.encode())
    (network.directory / "requests.txt").write_text(network.get_json(*USER, "share", "Trip", "--request")["request"])
    network.run_command("account", *COMPANY, "create-buckets", "requests.txt")
    result = network.run_command(*USER, "share", "Trip", network.get_json(*MEMBER, "identity")["identity"], check=False)
    return result.returncode == 0, f"share exited {result.returncode}: {result.stderr.decode().strip()}"


sys.exit(main(run_scenario))
