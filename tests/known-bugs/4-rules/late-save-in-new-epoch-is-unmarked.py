"""E3: the bucket migrates while a dispute is open, and the new primaries save the entry before the verdict.

CONTROL=1 omits the migration.
"""

import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.ledger import IS_CONTROL, require_value, run_main, wait_until


def run_test(network):
    network.create_nodes(ledger_count=1, provider_count=6)
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)
    leader, *followers = network.providers[:3]
    network.run_json("init", "--providers", ",".join(node.id for node in network.providers[:3]))
    sequence = network.run_json("append", "-", input="saved")["sequence"] + 1

    # Pausing and restarting the followers drops the proposal, as a partition of the leader does.
    for node in followers:
        node.process.send_signal(signal.SIGSTOP)
    network.run_command("--timeout", "5s", "append", "-", input="late")
    for node in [*followers, leader]:
        node.stop_process(signal.SIGKILL)
    network.start_nodes(followers)
    time.sleep(31)

    with ThreadPoolExecutor() as executor:
        dispute = executor.submit(network.run_json, "dispute")
        time.sleep(3)
        if not IS_CONTROL:
            network.run_json("migrate", "--no-wait", "--to", ",".join(node.id for node in network.providers[3:]))
        time.sleep(1)
        leader.start_process()
        require_value(wait_until(lambda: network.run_command("read", sequence).stdout == "late", 10), "a late save")
        save_time = time.monotonic()
        evidence = Path(network.directory, dispute.result()["evidence"][0]["file"]).read_text()
    margin = time.monotonic() - save_time
    require_value(margin > 3, "the save precedes the verdict by 3 s")
    is_saved_late = re.search(r'"is_saved_late": ?(\w+)', evidence)[1]
    return is_saved_late == "true", f"saved {margin:.1f} s before the evidence, whose is_saved_late is {is_saved_late}"


run_main(run_test)
