"""Gets a verdict on a lapsed receipt under the first release, upgrades, and follows the explorer's evidence links.

CONTROL=1 runs this release from the start.
"""

import signal
import threading

from harness.ledger import IS_CONTROL, require_value, run_main


def run_test(network):
    import re

    network.executable = "bucketlog" if IS_CONTROL else "bucketlog-678d78e"
    network.create_nodes(ledger_count=1)
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)
    profiles = [f"user-{index}" for index in range(6)]
    for profile in profiles:
        network.run_json("init", profile=profile)
        network.run_json("append", "-", input="saved", profile=profile)
    for node in network.providers[1:]:
        node.process.send_signal(signal.SIGSTOP)

    def append_entry(profile):
        return network.run_command("--timeout", "3s", "append", "-", input="lapsed", profile=profile)

    threads = [threading.Thread(target=append_entry, args=(profile,)) for profile in profiles]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()

    def has_receipt(profile):
        return network.run_json("receipts", profile=profile)["receipts"]

    profile = require_value(next(filter(has_receipt, profiles), None), "no write got a receipt")
    require_value(network.run_json("dispute", profile=profile)["evidence"], "no verdict")

    for node in network.providers + network.ledger_nodes:
        node.stop_process(signal.SIGKILL)
    network.executable = "bucketlog"
    network.start_nodes(network.ledger_nodes)
    explorer = network.ledger_nodes[0]
    links = set(re.findall(r'href="(/verdicts/\d+/evidence)"', explorer.fetch_page("/verdicts")[1]))
    statuses = {link: explorer.fetch_page(link)[0] for link in links}
    return all(status == 200 for status in statuses.values()), f"the evidence links answer {statuses}"


run_main(run_test)
