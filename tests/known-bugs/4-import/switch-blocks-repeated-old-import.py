"""After a `switch`, an interrupted import by d96856e must succeed when it is repeated.

CONTROL=1 runs the switch before the import. REPEAT_WITH selects the program that repeats it.
"""

import os
import signal
import subprocess
import time

from harness.ledger import IS_CONTROL, require_value, run_main

RELEASE = "bucketlog-d96856e"


def run_test(network):
    def count_rounds():
        return sum(provider.get_metric("proposed_rounds_total") for provider in network.providers)

    def interrupt_import():
        time.sleep(1)
        end_count = count_rounds() + 1
        command = [RELEASE, "--network", "network.json", "--profile", "laptop", "import", "archive"]
        importer = subprocess.Popen(command, cwd=network.directory, stdout=subprocess.DEVNULL)
        network.cleanups.append(importer.kill)
        while count_rounds() < end_count and importer.poll() is None:
            importer.send_signal(signal.SIGCONT)
            time.sleep(0.0002)
            importer.send_signal(signal.SIGSTOP)
            time.sleep(0.03)
        require_value(importer.poll() is None, f"the import exited {importer.returncode}")
        importer.kill()

    laptop = {"profile": "laptop", "executable": RELEASE}
    network.create_nodes(ledger_count=1)
    network.start_nodes(network.ledger_nodes + network.providers)
    phrase = network.run_json("init")["recovery_phrase"]
    for _ in range(30):
        network.run_json("append", "-", input=os.urandom(400_000).hex())
    network.run_json("init", "--recover", input=phrase, **laptop)
    network.run_json("export", "archive", **laptop)
    network.run_json("append", "-", input="later")
    network.run_json("export", "later-archive")
    network.run_json("import", "later-archive")
    if IS_CONTROL:
        network.run_json("switch", "--bucket-index", 0)
    interrupt_import()
    if not IS_CONTROL:
        network.run_json("switch", "--bucket-index", 0)
    laptop["executable"] = os.environ.get("REPEAT_WITH", RELEASE)
    for _ in range(3):
        result = network.run_command(
            "import", "archive", *["--roll-back"] * (laptop["executable"] != RELEASE), **laptop
        )
        print("import exits", result.returncode, result.stderr.strip(), flush=True)
        if result.returncode == 0:
            sequence = network.run_json("append", "-", input="saved", **laptop)["sequence"]
            result = network.run_command("read", sequence)
            return result.stdout == "saved", f"entry {sequence} reads as {result.stdout or result.stderr!r}"
    return False, f"three repeated imports failed: {' '.join(result.stderr.split())}"


run_main(run_test)
