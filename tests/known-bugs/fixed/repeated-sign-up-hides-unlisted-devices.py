"""An accepted ledger loss gives up a sign-up, and the company repeats it. The user's devices are unlisted but keep
their access, so `devices` must warn about them. CONTROL=1 takes the backup after the sign-up.
"""

import shutil
import time

from harness.ledger import IS_CONTROL, require_value, run_main, wait_until


def back_up_ledger(network):
    [node] = network.ledger_nodes
    node.stop_process()
    shutil.copytree(f"{node.directory}/data", f"{node.directory}/backup")
    network.start_nodes([node])


def restore_ledger(network):
    [node] = network.ledger_nodes
    node.stop_process()
    shutil.rmtree(f"{node.directory}/data")
    shutil.copytree(f"{node.directory}/backup", f"{node.directory}/data")
    node.start_process()
    arguments = ["ledger", "resume", "--accept-data-loss", "--config", node.config_file]
    require_value(wait_until(lambda: network.run_command(*arguments).returncode == 0, 60, 1), "no ledger")
    time.sleep(17)


def run_test(network):
    network.create_nodes(ledger_count=1)
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)
    company = network.run_json("account", "--key-file", "company.key")["account"]
    request = network.run_json("init", "--request", "--manager", company)["request"]
    sign_up = ["account", "--key-file", "company.key", "create-buckets", "-"]
    if not IS_CONTROL:
        back_up_ledger(network)
    network.run_json(*sign_up, input=request)
    phrase = network.run_json("init", "--device-name", "first")["recovery_phrase"]
    if IS_CONTROL:
        back_up_ledger(network)
    network.run_json("init", "--recover", "--device-name", "second", profile="second", input=phrase)
    network.run_json("put", "-", "earlier", input="earlier", profile="second")
    restore_ledger(network)
    network.run_json(*sign_up, input=request)
    time.sleep(5)

    network.run_json("put", "-", "secret", input="secret")
    has_access = network.run_command("get", "secret", "-", profile="second").stdout == "secret"
    result = network.run_command("devices")
    is_named = "second" in result.stdout or "unlisted" in result.stderr
    output = " ".join((result.stdout + result.stderr).split())
    return is_named or not has_access, f"the second device has access: {has_access}; `devices` prints {output!r}"


run_main(run_test)
