"""Three of five providers start without their data volumes, and are restarted with them, as docs/runbook.md says.

Each also holds another, idle bucket with two healthy primaries. CONTROL=1 creates no other bucket.
"""

import os
import shutil
import time

from harness.ledger import IS_CONTROL, run_main, wait_until


def run_test(network):
    network.create_nodes(ledger_count=1, provider_count=5)
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)
    affected, healthy = network.providers[:3], network.providers[3:]
    buckets = {"shared": affected} | {node.name + "-user": [node] + healthy for node in affected if not IS_CONTROL}
    for profile, primaries in buckets.items():
        network.run_json("init", "--providers", ",".join(node.id for node in primaries), profile=profile)
        network.run_json("append", "-", input="saved", profile=profile)
    time.sleep(2)

    for node in affected:
        node.stop_process()
        os.rename(f"{node.directory}/data", f"{node.directory}/volume")
    for node in affected:
        node.start_process()
    time.sleep(5)

    for node in affected:
        node.stop_process()
        shutil.rmtree(f"{node.directory}/data", ignore_errors=True)
        os.rename(f"{node.directory}/volume", f"{node.directory}/data")
    for node in affected:
        node.start_process()

    def run_command(*arguments):
        return network.run_command("--timeout", "5s", *arguments, input="later", profile="shared")

    if wait_until(lambda: run_command("append", "-").returncode == 0, 50):
        return True, "the providers resumed the bucket"
    return False, (
        f"60 s after the volumes returned, `append` fails, `read 0` exits {run_command('read', 0).returncode}, "
        f"and /health is {[node.fetch_page('/health')[0] for node in affected]}"
    )


run_main(run_test)
