"""A provider's disk is full for under a minute, and one `account audit` gets it avoided for 30 days.

A high `min_free_bytes` stands for the full disk. With CONTROL=1 the provider is stopped for that time instead.
"""

import os
import sys
import time

from harness.market import IS_CONTROL, join_ids, main


def restart_provider(provider, config_text):
    provider.process.terminate()
    provider.process.wait()
    provider.config_file.write_text(config_text)
    provider.start_process()
    time.sleep(2)


def run_scenario(network):
    network.start_nodes(7)
    victim, company_key = network.providers[0], ("--key-file", "company.key")
    config_text = victim.config_file.read_text()
    company, users = network.create_account(company_key, 10), [("--profile", f"user-{index}") for index in range(3)]
    for index, user in enumerate(users):
        providers = join_ids([victim, *network.providers[1 + 2 * index : 3 + 2 * index]])
        request = network.get_json(*user, "init", "--request", "--manager", company, "--providers", providers)[
            "request"
        ]
        network.run_command("account", *company_key, "create-buckets", "-", stdin=request.encode())
        network.run_command(*user, "init")
        network.run_command(*user, "append", "-", stdin=os.urandom(4096))
    time.sleep(2)
    if IS_CONTROL:
        victim.kill_process()
    else:
        restart_provider(victim, f"{config_text}min_free_bytes = {1 << 60}\n")
    for user in users * 3:
        network.run_command(*user, "append", "-", stdin=os.urandom(4096))
    audit = network.run_command("account", *company_key, "audit", victim.id, "--samples", 48, check=False)
    if IS_CONTROL:
        victim.start_process()
    else:
        restart_provider(victim, config_text)
    time.sleep(8)
    listing = network.get_listing(victim)
    return not listing[
        "is_avoided"
    ], f"`account audit` exited {audit.returncode}; is_avoided={listing['is_avoided']}, {listing['faults']['causes']}"


if __name__ == "__main__":
    sys.exit(main(run_scenario))
