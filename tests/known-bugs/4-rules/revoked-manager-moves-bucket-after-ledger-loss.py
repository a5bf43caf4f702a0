"""A manager's open migration must not finish after `manager revoke`, also after an accepted ledger loss.

The ledger loses no record. Two old primaries are down at the loss and at the revocation, and one of them returns
afterwards. CONTROL=1 omits the loss.
"""

# Race: the seal must precede the ledger's next check of the migration.

import shutil
import signal
import subprocess
import time

from harness.ledger import IS_CONTROL, require_value, run_main, wait_until


def run_test(network):
    network.create_nodes(ledger_count=1, provider_count=6)
    ledger, sources = network.ledger_nodes[0], network.providers[:3]
    network.start_nodes([ledger])
    network.start_nodes(network.providers)
    source_ids = ",".join(node.id for node in sources)
    phrase = network.run_json("init", "--providers", source_ids)["recovery_phrase"]
    network.run_json("append", "-", input="first entry")
    bucket = network.run_json("status")["bucket"]
    network.run_json("key", profile="manager")
    network.run_json("manager", "set", network.run_json("account", profile="manager")["account"])
    for node in sources[1:]:
        node.stop_process(signal.SIGKILL)
    options = ["--network", network.network_file, "--profile", f"{network.directory}/manager"]
    with subprocess.Popen(["bucketlog", *options, "account", "rebalance", "--exclude", source_ids]) as manager:
        is_open = wait_until(lambda: "copying" in ledger.fetch_page(f"/buckets?id={bucket}")[1], 20, 0.5)
        manager.kill()
    require_value(is_open, "no migration is open")
    ledger.stop_process()
    if not IS_CONTROL:
        shutil.move(f"{ledger.directory}/data", f"{ledger.directory}/backup")
        shutil.copytree(f"{ledger.directory}/backup", f"{ledger.directory}/data")
    ledger.start_process()
    if not IS_CONTROL:
        network.run_json("ledger", "resume", "--accept-data-loss", "--config", ledger.config_file)
    network.find_leader()
    time.sleep(20)
    network.run_command("--use-phrase", "manager", "revoke", input=phrase)
    network.start_nodes(sources[1:2])
    time.sleep(25)
    network.start_nodes(sources[2:])
    status = network.run_json("status")
    require_value(status["delegation"] is None, "the manager is not revoked")
    is_moved = {provider["id"] for provider in status["providers"]} != {node.id for node in sources}
    return not is_moved, f"the bucket is in epoch {status['epoch']}, and is_moved={is_moved} after the revocation"


run_main(run_test)
