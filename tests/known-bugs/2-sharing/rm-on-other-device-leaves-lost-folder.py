#!/usr/bin/env python3
"""The ledger is restored from a backup that precedes a `share`. The owner deletes that folder on a device that has never
opened it. `rm` must fail, or end the member's access. CONTROL=1 takes the backup after the `share`.
"""

import shutil
import time

from harness.ledger import IS_CONTROL, require_value, run_main, wait_until


def back_up_ledger(network):
    for node in network.ledger_nodes:
        node.stop_process()
        shutil.copytree(f"{node.directory}/data", f"{node.directory}/backup")
    network.start_nodes(network.ledger_nodes)


def restore_ledger(network):
    """Restores the backup, and returns after the 15 s in which the ledger refuses users' transactions."""
    time.sleep(3)
    for node in network.ledger_nodes:
        node.stop_process()
        shutil.rmtree(f"{node.directory}/data")
        shutil.copytree(f"{node.directory}/backup", f"{node.directory}/data")
    for node in network.ledger_nodes:
        node.start_process()
    arguments = ["ledger", "resume", "--accept-data-loss", "--config", network.ledger_nodes[0].config_file]
    require_value(wait_until(lambda: network.run_command(*arguments).returncode == 0, 60, 1), "no ledger")
    time.sleep(18)


def create_user(network, profile):
    network.run_json("init", profile=profile)
    return network.run_json("identity", profile=profile)["identity"]


def run_test(network):
    network.create_nodes(ledger_count=1)
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)
    phrase = network.run_json("init")["recovery_phrase"]
    network.run_json("init", "--recover", profile="laptop", input=phrase)
    member = create_user(network, "member")
    network.run_json("put", "-", "team/first", input="first")
    if not IS_CONTROL:
        back_up_ledger(network)
    invitation = network.run_json("share", "team", member)["invitation"]
    network.run_json("accept", invitation, "team", profile="member")
    network.run_json("ls", profile="member")
    if IS_CONTROL:
        back_up_ledger(network)
    restore_ledger(network)

    removal = network.run_command("rm", "team", profile="laptop")
    is_deleted = wait_until(lambda: network.run_command("get", "team/first", "-", profile="member").returncode, 20, 1)
    return removal.returncode != 0 or bool(is_deleted), (
        f"rm exited {removal.returncode}, and the member {'lost' if is_deleted else 'kept'} its access"
    )


run_main(run_test)
