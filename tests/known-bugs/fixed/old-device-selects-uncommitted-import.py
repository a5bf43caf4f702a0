# Race: the trigger must arrive during one step of a running command.
"""A device on d96856e selects the bucket of an uncommitted import, and its saved writes are then stranded.

CONTROL=1 runs that device with the current release.
"""

import json
import signal
import subprocess
import time

from harness.ledger import IS_CONTROL, require_value, run_main


def run_test(network):
    def count_rounds():
        return sum(provider.get_metric("proposed_rounds_total") for provider in network.providers)

    laptop = {"profile": "laptop", "executable": "bucketlog" if IS_CONTROL else "bucketlog-d96856e"}
    network.create_nodes(ledger_count=1)
    network.start_nodes(network.ledger_nodes + network.providers)
    phrase = network.run_json("init")["recovery_phrase"]
    network.run_json("append", "-", input="earlier")
    network.run_json("init", "--recover", input=phrase, **laptop)
    network.run_json("export", "backup.archive")

    time.sleep(1)
    round_count = count_rounds()
    command = ["bucketlog", "--network", "network.json", "--profile", "profile", "import", "backup.archive"]
    importer = subprocess.Popen(command, cwd=network.directory, stdout=subprocess.DEVNULL)
    network.cleanups.append(importer.kill)
    # The import runs in slices of 0.2 ms until it has submitted the archive's entry and the old bucket's fence.
    while count_rounds() < round_count + 2:
        require_value(importer.poll() is None, "the import ended before it was killed")
        importer.send_signal(signal.SIGCONT)
        time.sleep(0.0002)
        importer.send_signal(signal.SIGSTOP)
        time.sleep(0.03)
    importer.kill()

    result = network.run_command("ls", **laptop)
    print("ls:", result.returncode, result.stderr.splitlines()[-1:])
    # The laptop may be refused while the fence lasts, but not after the repeated import.
    print("switch exits", network.run_command("switch", **laptop).returncode)
    append = network.run_command("--json", "append", "-", input="saved", **laptop)
    network.run_json("import", "backup.archive")
    is_saved = append.returncode == 0
    saved = json.loads(append.stdout) if is_saved else network.run_json("append", "-", input="saved", **laptop)
    sequence = saved["sequence"]
    result = network.run_command("read", sequence)
    return result.stdout == "saved", f"the laptop's saved entry {sequence} reads as {result.stdout or result.stderr!r}"


run_main(run_test)
