"""The ledger is restored from a backup that precedes a sign-up and a migration, and the company submits the request
again. The providers must restore the migration, so that a new device reads the files. CONTROL=1 takes the backup
after the sign-up.
"""

import shutil
from pathlib import Path

from harness.ledger import IS_CONTROL, require_value, run_main, wait_until


def back_up_ledger(network):
    for node in network.ledger_nodes:
        node.stop_process()
        shutil.copytree(f"{node.directory}/data", f"{node.directory}/backup")
    network.start_nodes(network.ledger_nodes)


def restore_ledger(network):
    """Restores the backup, and returns after the 15 s in which the providers submit their proofs."""
    paths = [Path(node.directory, "data/lookups") for node in network.providers]
    require_value(
        wait_until(lambda: all(any(path.glob("??/" + "?" * 64)) for path in paths), 120),
        "the providers have stored no proof",
    )
    for node in network.ledger_nodes:
        node.stop_process()
        shutil.rmtree(f"{node.directory}/data")
        shutil.copytree(f"{node.directory}/backup", f"{node.directory}/data")
    for node in network.ledger_nodes:
        node.start_process()
    arguments = ["ledger", "resume", "--accept-data-loss", "--config", network.ledger_nodes[0].config_file]
    require_value(wait_until(lambda: network.run_command(*arguments).returncode == 0, 60, 1), "no ledger")


def run_test(network):
    network.create_nodes(ledger_count=1, provider_count=4)
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)
    old_set, new_set = (",".join(node.id for node in network.providers[start : start + 3]) for start in (0, 1))
    company = network.run_json("account", "--key-file", "company.key")["account"]
    request = network.run_json("init", "--request", "--manager", company, "--providers", old_set)
    with open(f"{network.directory}/requests.txt", "w") as file:
        file.write(request["request"])
    sign_up = ["account", "--key-file", "company.key", "create-buckets", "requests.txt"]
    if not IS_CONTROL:
        back_up_ledger(network)
    network.run_json(*sign_up)
    phrase = network.run_json("init")["recovery_phrase"]
    if IS_CONTROL:
        back_up_ledger(network)
    network.run_json("put", "-", "first", input="first")
    network.run_json("migrate", "--to", new_set)
    restore_ledger(network)

    network.run_json(*sign_up)
    if not wait_until(lambda: network.run_command("continuity", "1").returncode == 0, 120, 1):
        return False, "the ledger has no epoch 1"
    network.run_json("init", "--recover", profile="new-device", input=phrase)
    result = network.run_command("get", "first", "-", profile="new-device")
    return result.stdout == "first", f"a new device gets {result.stdout or result.stderr!r}"


run_main(run_test)
