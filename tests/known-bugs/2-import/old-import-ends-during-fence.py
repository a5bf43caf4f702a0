# Race: each import must be paused during one of its steps.
"""An import by d96856e that ends during another import's fence leaves its device in a bucket that no other device uses.

CONTROL=1 lets it end after the other import.
"""

import json
import signal
import subprocess
import time

from harness.ledger import IS_CONTROL, require_value, run_main

RELEASE = "bucketlog-d96856e"


def run_test(network):
    def count_rounds():
        return sum(provider.get_metric("proposed_rounds_total") for provider in network.providers)

    def pause_import(executable, profile, round_count, *options):
        time.sleep(1)
        end_count = count_rounds() + round_count
        command = [executable, "--network", "network.json", "--profile", profile, "import", "archive", *options]
        importer = subprocess.Popen(command, cwd=network.directory, stdout=subprocess.DEVNULL)
        network.cleanups.append(importer.kill)
        while count_rounds() < end_count and importer.poll() is None:
            importer.send_signal(signal.SIGCONT)
            time.sleep(0.0002)
            importer.send_signal(signal.SIGSTOP)
            time.sleep(0.03)
        require_value(not importer.returncode, f"the import of {executable} exited {importer.returncode}")
        return importer

    laptop = {"profile": "laptop", "executable": RELEASE}
    network.create_nodes(ledger_count=1)
    network.start_nodes(network.ledger_nodes + network.providers)
    phrase = network.run_json("init")["recovery_phrase"]
    network.run_json("append", "-", input="archived")
    network.run_json("init", "--recover", input=phrase, **laptop)
    network.run_json("export", "archive", **laptop)
    # Without an earlier step on the ledger, the complete copy would count as the current bucket.
    network.run_json("import", "archive")
    network.run_json("switch", "--bucket-index", 0)
    # The entry takes one round, and the fence the second.
    importers = [pause_import(RELEASE, "laptop", 1), pause_import("bucketlog", "profile", 2, "--roll-back")]
    for importer in reversed(importers) if IS_CONTROL else importers:
        importer.send_signal(signal.SIGCONT)
        print(importer.args[0], "exits", importer.wait())
    append = network.run_command("--json", "append", "-", input="saved", **laptop)
    require_value(append.returncode == 0, f"the laptop cannot append: {append.stderr}")
    sequence = json.loads(append.stdout)["sequence"]
    result = network.run_command("read", sequence)
    return result.stdout == "saved", f"the laptop's saved entry {sequence} reads as {result.stdout or result.stderr!r}"


run_main(run_test)
