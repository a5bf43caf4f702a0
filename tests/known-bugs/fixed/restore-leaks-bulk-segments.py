"""A provider loses its data directory just after a move to its bulk disk, and restores its journal.

Once it has recovered, the bulk disk must hold no file that the store never deletes. CONTROL=1 waits for the move's footer.
"""

import json
import os
import shutil
import signal
import time

from harness.ledger import IS_CONTROL, require_value, run_main, wait_until


def get_bulk_disk(provider):
    return json.loads(provider.fetch_page("/disks")[1])[1]


def run_test(network):
    network.create_nodes(ledger_count=1)
    provider = network.providers[0]
    os.mkdir(f"{provider.directory}/bulk")
    with open(provider.config_file, "a") as file:
        file.write("extra_data_directories = ['bulk']\nmove_window_bytes = 1048576\n")
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)
    network.run_json("init")
    for _ in range(4):
        network.run_json("append", "-", input=os.urandom(400_000).hex())
    time.sleep(12)
    # A start ends the journal's segment, whose blobs then move.
    provider.stop_process()
    network.start_nodes([provider])
    require_value(wait_until(lambda: get_bulk_disk(provider)["bulk_bytes"], 30), "no blob has moved")
    if IS_CONTROL:
        time.sleep(12)
    provider.stop_process(signal.SIGKILL)

    shutil.rmtree(f"{provider.directory}/data")
    network.run_json("provider", "restore-journal", "--config", provider.config_file)
    network.start_nodes([provider])
    time.sleep(20)
    require_value(provider.get_metric("damaged_ranges") == 0, "the repair has not ended")
    unknown_bytes = get_bulk_disk(provider)["unknown_bytes"]
    return unknown_bytes == 0, f"the bulk disk has {unknown_bytes} bytes that are never deleted"


run_main(run_test)
