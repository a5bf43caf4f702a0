"""`manager revoke` must fail if the manager's migration stays open, and succeed if it is aborted.

Two old primaries are down at an accepted ledger loss, so the ledger cannot abort it. CONTROL=1 omits the loss.
"""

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
    result = network.run_command("--use-phrase", "manager", "revoke", input=phrase)
    require_value(network.run_json("--use-phrase", "manager", input=phrase)["delegation"] is None, result.stderr)
    is_open = "copying" in ledger.fetch_page(f"/buckets?id={bucket}")[1]
    require_value(is_open != IS_CONTROL, f"the migration has is_open={is_open} after the revocation")
    is_correct = result.returncode != 0 and "may still finish" in result.stderr if is_open else result.returncode == 0
    return is_correct, f"the revocation exited {result.returncode} with is_open={is_open}: {result.stderr[:400]!r}"


run_main(run_test)
