"""Three of five ledger nodes run. A follower's sync fails, and one more fails while it reopens its files. Needs strace.

CONTROL=1 injects only the first failure.
"""

import os
import subprocess
import time

from harness.ledger import IS_CONTROL, require_value, run_main, wait_until


def run_test(network):
    network.create_nodes()
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)
    leader = network.find_leader()
    target, _, *stopped_nodes = [node for node in network.ledger_nodes if node is not leader]
    for node in stopped_nodes:
        node.stop_process()

    # Only the log's writer thread calls fdatasync on the segment. Each reopening creates and syncs `voter.temporary`.
    log_directory = os.path.realpath(f"{target.directory}/data/raft/log")

    def count_failures():
        return open(f"{target.directory}/node.log").read().count("replica stopped")

    def inject_failure(call, file_name):
        previous_count = count_failures()
        tracer = subprocess.Popen(
            [
                "strace",
                "-f",
                "-qq",
                "-o",
                "/dev/null",
                "-P",
                f"{log_directory}/{file_name}",
                "-e",
                f"trace={call}",
                "-e",
                f"inject={call}:error=ENOSPC",
                "-p",
                str(target.process.pid),
            ]
        )
        network.cleanups.append(tracer.kill)
        has_failed = wait_until(lambda: count_failures() > previous_count, 5, 0.01)
        tracer.terminate()
        tracer.wait()
        return has_failed

    require_value(inject_failure("fdatasync", "0"), "no sync failed")
    if not IS_CONTROL:
        print("a second sync failed:", bool(inject_failure("fsync", "voter.temporary")))

    time.sleep(3)
    if wait_until(target.is_healthy, 40):
        return True, "the node resumed by itself"
    return False, (
        f"43 s after the disk recovered, the leader's /health is {leader.fetch_page('/health')[0]}, and the "
        f"node's is {target.fetch_page('/health')}"
    )


run_main(run_test)
