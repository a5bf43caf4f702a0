"""A user writes 60 of the 64 MiB that its term allows. A primary dies, and the only replacement costs 100 times as much.

The user must still be able to revoke a guest and to delete a file. CONTROL=1 has equal prices.
"""

import os
import sys
import time

from harness.market import COMPANY, IS_CONTROL, join_ids, main, wait_until


def create_user(network, company, name):
    """Creates a bucket with one entry on the first three providers, paid and managed by `company`."""
    profile, options = ("--profile", name), ["--manager", company, "--providers", join_ids(network.providers[:3])]
    request = network.get_json(*profile, "init", "--request", *options)["request"]
    (network.directory / "requests.txt").write_text(request)
    network.run_command("account", *COMPANY, "create-buckets", "requests.txt")
    bucket = network.get_json(*profile, "init")["bucket"]
    network.run_command(*profile, "append", "-", stdin=b"saved entry")
    return bucket


def list_buckets(network):
    return {item["bucket"]: item for item in network.get_json("account", *COMPANY, "buckets", "--no-usage")["buckets"]}


USER, GUEST = ("--profile", "user"), ("--profile", "guest")


def run_scenario(network):
    plan = {"quota_bytes": 64 << 20, "monthly_write_bytes": 64 << 20}
    network.start_nodes(4, market={"initial_plan": plan, "repair_delay_ms": 5000})
    if not IS_CONTROL:
        network.publish_offer(network.providers[3], "1", "0.2")
    bucket = create_user(network, network.create_account(COMPANY, 1000), "user")
    guest_key = next(iter(network.get_json(*GUEST, "key").values()))
    network.run_command(*USER, "grant", guest_key)
    (network.directory / "video").write_bytes(os.urandom(60 << 20))
    network.run_command(*USER, "put", "video")
    network.providers[0].kill_process()
    wait_until(lambda: network.providers[3].id in list_buckets(network)[bucket]["providers"], 90, "the repair ends")
    time.sleep(3)
    results = [
        network.run_command(*USER, *command, check=False) for command in (["revoke", guest_key], ["rm", "video"])
    ]
    return all(result.returncode == 0 for result in results), (
        f"`revoke` and `rm` exit {[result.returncode for result in results]}; "
        f"the write limit is {list_buckets(network)[bucket]['limits']['write_limit_bytes']} bytes; "
        f"{results[0].stderr.decode().strip()[-200:]}"
    )


if __name__ == "__main__":
    sys.exit(main(run_scenario))
