"""A device that is revoked after `ledger resume --accept-data-loss` must not hold the later group key.

The loss includes the revocation of `tablet`. The providers reach the resumed ledger only after the owner has revoked
`laptop`. With CONTROL=1 they always reach it. It needs root and nftables, and uses a private network namespace.
"""

import os
import re
import shutil
import signal
import subprocess
import sys
import time

from harness.ledger import IS_CONTROL, require_value, run_main, wait_until

PROVIDER_GROUP = 5001


def run_nft(rules):
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def run_test(network):
    def run_logged(*arguments, **options):
        result = network.run_command(*arguments, **options)
        print(options.get("profile", "desktop"), arguments[:4], result.returncode, result.stderr.strip()[:250])
        return result

    network.create_nodes(ledger_count=3)
    network.start_nodes(network.ledger_nodes)
    os.setegid(PROVIDER_GROUP)
    network.start_nodes(network.providers)
    os.setegid(0)
    phrase = network.run_json("init", "--device-name", "desktop")["recovery_phrase"]
    for name in ["laptop", "tablet"]:
        network.run_json("init", "--recover", "--device-name", name, profile=name, input=phrase)
    device_keys = {item["name"]: bytes.fromhex(item["key"]) for item in network.run_json("devices")["devices"]}
    network.run_json("put", "-", "first", input="first")
    time.sleep(1)
    # Its disk is the backup.
    survivor = network.ledger_nodes[0]
    survivor.stop_process()
    network.find_leader()
    network.run_json("devices", "revoke", "tablet")
    network.run_json("put", "-", "second", input="second")
    network.run_json("put", "-", "third", profile="laptop", input="third")
    time.sleep(3)

    if not IS_CONTROL:
        ports = ",".join(node.address.split(":")[1] for node in network.ledger_nodes)
        rule = f"meta skgid {PROVIDER_GROUP} tcp dport {{ {ports} }} reject with tcp reset"
        run_nft(f"table ip test {{\nchain output {{\ntype filter hook output priority 0\n{rule}\n}}\n}}\n")
    for node in network.ledger_nodes:
        node.stop_process(signal.SIGKILL)
    for node in network.ledger_nodes[1:]:
        shutil.rmtree(f"{node.directory}/data")
    for node in network.ledger_nodes:
        node.start_process()
    wait_until(lambda: all(node.fetch_page("/health")[0] for node in network.ledger_nodes), 30)
    network.run_json("ledger", "resume", "--accept-data-loss", "--config", survivor.config_file)
    require_value(run_logged("devices", "revoke", "laptop").returncode == 0, "the revocation did not finish")
    network.run_json("put", "-", "fourth", input="fourth")
    run_nft("flush ruleset")
    time.sleep(15)
    # An enrollment copies the ledger's group key into the bucket's policy.
    network.run_json("init", "--recover", "--device-name", "phone", profile="phone", input=phrase)
    network.run_json("put", "-", "secret", input="written after the revocation")
    network.run_json("export", "archive")
    with open(f"{network.directory}/archive", "rb") as file:
        archive = file.read()
    # A policy is plaintext. Its PolicyDevices has a version, the group key and the devices' keys, the desktop's first.
    pattern = rb"\x01.\0\0\0(.{32})([\x01-\x04])\0\0\0" + re.escape(device_keys["desktop"])
    policies = [
        (match[1].hex()[:8], device_keys["laptop"] in archive[match.end() : match.end() + 32 * (match[2][0] - 1)])
        for match in re.finditer(pattern, archive, re.DOTALL)
    ]
    exposed_keys = {group_key for group_key, has_laptop in policies if has_laptop}
    require_value(exposed_keys and not policies[-1][1], f"unexpected policies: {policies}")
    current_key = policies[-1][0]
    return current_key not in exposed_keys, (
        f"new file keys are sealed to the group key {current_key}; the revoked laptop has held {sorted(exposed_keys)}"
    )


if sys.argv[1:] != ["--in-namespace"]:
    os.execvp("unshare", ["unshare", "--net", sys.executable, sys.argv[0], "--in-namespace"])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
run_main(run_test)
