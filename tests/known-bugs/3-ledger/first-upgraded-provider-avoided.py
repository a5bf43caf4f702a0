"""Follows CHANGELOG.md, "Upgrading a network". In step 3, one of seven operators restarts its provider before the others.

Devices still run the first release. CONTROL=1 lets no provider go first.
"""

import threading
import time

from harness.ledger import IS_CONTROL, require_value, run_main, wait_until


def run_test(network):
    old_executable = network.executable = "bucketlog-678d78e"
    network.create_nodes(provider_count=7)
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)
    first, *others = network.providers
    profiles = ["first", "second", "third"]
    for index, profile in enumerate(profiles):
        primaries = [first] + others[2 * index : 2 * index + 2]
        network.run_json("init", "--providers", ",".join(node.id for node in primaries), profile=profile)
        network.run_json("append", "-", input="before", profile=profile)
    time.sleep(2)

    network.executable = "bucketlog"
    for nodes in [network.ledger_nodes, [] if IS_CONTROL else [first]]:
        for node in nodes:
            node.stop_process()
        network.start_nodes(nodes)

    def use_bucket(profile):
        for index in range(12):
            network.run_command("append", "-", input=f"entry {index}" * 100, profile=profile, executable=old_executable)
            time.sleep(1)
        print("audit exited", network.run_command("audit", profile=profile, executable=old_executable).returncode)

    threads = [threading.Thread(target=use_bucket, args=(profile,)) for profile in profiles]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()

    for node in network.providers if IS_CONTROL else others:
        node.stop_process()
        node.start_process()
    require_value(
        wait_until(lambda: all(node.is_healthy() for node in network.providers), 60), "providers are not healthy"
    )
    status = network.run_json("provider", "status", "--config", first.config_file)
    causes = {item["cause"]: item["count"] for item in status["faults"]["causes"]}
    return not causes and not status["is_avoided"], (
        f"the provider has the verdicts {causes}, is_avoided is "
        f"{status['is_avoided']}, and it holds {status['bucket_count']} of 3 buckets"
    )


run_main(run_test)
