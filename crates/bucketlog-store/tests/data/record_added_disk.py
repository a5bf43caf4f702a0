"""Records added-disk-0.4.tar.gz. It ran once, with release 0.4 and with tests/known-bugs in PYTHONPATH.

Each provider has added a bulk disk, which has taken over footers without entries. `restored` has since replaced its
data directory with `restore-journal`, and has reported itself as repaired although it lacks a policy entry and the
headers of its moved blobs.
"""

import glob
import os
import shutil
import sys
import tarfile
import time

from harness.ledger import Network, require_value, run_main, wait_until


def record_providers(network: Network) -> tuple[bool, str]:
    settings = 'move_window_bytes = 262144\nscrub_interval = "0s"\naudit_samples_per_second = 0\n'
    network.create_nodes(ledger_count=1, provider_settings=settings)
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)
    network.run_json("init")
    network.run_json("grant", network.run_command("key", profile="guest").stdout.strip())
    # A footer of up to 64 KiB would be merged into the last one, whose range 0.4 checks after a restore.
    for index in range(600):
        network.run_json("append", "-", input=f"note {index}")
    time.sleep(13)
    for provider in network.providers:
        provider.stop_process()
        os.mkdir(f"{provider.directory}/bulk")
        with open(provider.config_file, "a") as file:
            file.write("extra_data_directories = ['bulk']\n")
        network.start_nodes([provider])
    time.sleep(25)
    intact, restored, _ = network.providers
    restored.stop_process()
    shutil.rmtree(f"{restored.directory}/data")
    network.run_json("provider", "restore-journal", "--config", restored.config_file)
    network.start_nodes([restored])
    time.sleep(15)
    require_value(wait_until(lambda: restored.get_metric("damaged_ranges") == 0, 60), "the repair has not ended")
    require_value(not glob.glob(f"{restored.directory}/data/restored-journal"), "the marker remains")
    with tarfile.open(sys.argv[1], "w:gz") as output:
        for name, provider in [("intact", intact), ("restored", restored)]:
            provider.stop_process()
            for directory in ["data", "bulk"]:
                output.add(f"{provider.directory}/{directory}", f"{name}/{directory}")
    return True, f"recorded {sys.argv[1]}"


if __name__ == "__main__":
    run_main(record_providers)
