"""A repair must not replace a lost epoch whose primaries' registrations are lost too.

A bucket moves to three new providers, which save a write and stop, as does one old primary. The ledger is restored from
a backup that precedes their registrations. The two other old primaries run throughout, and hold the seal and the proof of
the activation. With CONTROL=1, the backup has the registrations.
"""

# Race: a new primary must stop before it passes the challenge that releases the old primaries' copies.

import os
import shutil
import signal
import time

from harness.ledger import IS_CONTROL, require_value, run_main, wait_until


def join_ids(nodes):
    return ",".join(node.id for node in nodes)


def run_test(network):
    network.create_nodes(ledger_count=1, provider_count=7, market={"repair_delay_ms": 10_000})
    ledger = network.ledger_nodes[0]
    sources, destinations, spare = network.providers[:3], network.providers[3:6], network.providers[6]
    network.start_nodes([ledger])
    network.start_nodes([*sources, spare, *(destinations if IS_CONTROL else [])])
    phrase = network.run_json("init", "--providers", join_ids(sources))["recovery_phrase"]
    network.run_json("init", "--recover", "--device-name", "second", profile="second", input=phrase)
    network.run_json("append", "-", input="first entry", profile="second")
    ledger.stop_process()
    shutil.copytree(f"{ledger.directory}/data", f"{ledger.directory}/backup")
    network.start_nodes([ledger])
    network.start_nodes([node for node in destinations if not node.is_running()])
    time.sleep(3)

    network.run_json("migrate", "--to", join_ids(destinations), "--no-wait")
    activations = f"{sources[0].directory}/data/activations"
    require_value(wait_until(lambda: os.path.exists(activations), 20, 0.002), "no epoch is activated")
    destinations[0].process.send_signal(signal.SIGSTOP)
    saved = network.run_json("append", "-", input="entry of the lost epoch")
    time.sleep(2)
    for node in [*destinations, sources[2], ledger]:
        node.stop_process(signal.SIGKILL)
    shutil.rmtree(f"{ledger.directory}/data")
    shutil.copytree(f"{ledger.directory}/backup", f"{ledger.directory}/data")
    ledger.start_process()
    arguments = ["ledger", "resume", "--accept-data-loss", "--config", ledger.config_file]
    require_value(wait_until(lambda: network.run_command(*arguments).returncode == 0, 120, 1), "the ledger is stopped")
    network.find_leader()
    time.sleep(40)
    result = network.run_command(
        "--json", "--timeout", "5s", "append", "-", input="entry of the resumed epoch", profile="second"
    )
    network.start_nodes([*destinations, sources[2]])
    is_readable = wait_until(lambda: network.run_command("read", saved["sequence"], profile="second").stdout, 180, 1)
    require_value(is_readable, "the second device reads no entry at the saved sequence")
    network.run_json("init", "--recover", "--device-name", "third", profile="third", input=phrase)
    entry = network.run_command("read", saved["sequence"], profile="third").stdout
    description = f"a second append exited {result.returncode}, and a new device reads {entry!r} at the saved sequence"
    return entry == "entry of the lost epoch", description


run_main(run_test)
