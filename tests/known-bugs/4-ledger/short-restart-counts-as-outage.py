"""Restarts providers so that under 5 s pass from SIGTERM until /health answers 200, and reads their outage counts.

CONTROL=1 makes each restart take about 2 s.
"""

import random
import time

from harness.ledger import IS_CONTROL, require_value, run_main, wait_until


def run_test(network):
    network.create_nodes(provider_count=6)
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)
    time.sleep(2)

    def get_record(node):
        return network.run_json("provider", "status", "--config", node.config_file)["record"]

    durations, counted_durations = [], []
    for node in network.providers * 2:
        previous_count = get_record(node)["outage_count"]
        time.sleep(random.random())
        start_time = time.monotonic()
        node.stop_process()
        time.sleep(max(0, start_time + (2 if IS_CONTROL else 4.4) - time.monotonic()))
        node.start_process()
        require_value(wait_until(node.is_healthy, 30, 0.01), f"{node.name} is not healthy")
        duration = time.monotonic() - start_time
        time.sleep(1.5)
        added_count = get_record(node)["outage_count"] - previous_count
        print(f"{node.name}: restart took {duration:.2f} s, outage_count rose by {added_count}")
        if duration < 4.9:
            durations.append(duration)
            counted_durations += [round(duration, 2)] * added_count
    require_value(len(durations) >= 4, "too few restarts took under 4.9 s")
    return (
        not counted_durations,
        f"{len(counted_durations)} of {len(durations)} restarts under 5 s were recorded as outages {counted_durations}",
    )


run_main(run_test)
