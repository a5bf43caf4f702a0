"""Each log sync of four ledger nodes takes 1.1 s, and the ledger keeps committing. The fifth node restarts. Needs strace.

CONTROL=1 makes each sync take 0.3 s.
"""

import subprocess
import time

from harness.ledger import IS_CONTROL, require_value, run_main, wait_until


def run_test(network):
    network.create_nodes()
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)
    network.run_json("init")
    leader = network.find_leader()
    restarted, *followers = [node for node in network.ledger_nodes if node is not leader]
    for node in [leader] + followers:
        injection = f"inject=fdatasync:delay_enter={300 if IS_CONTROL else 1100}ms"
        tracer = subprocess.Popen(
            [
                "strace",
                "-f",
                "-qq",
                "-o",
                "/dev/null",
                "-e",
                "trace=fdatasync",
                "-e",
                injection,
                "-p",
                str(node.process.pid),
            ]
        )
        network.cleanups.append(tracer.kill)
    time.sleep(5)
    require_value(tracer.poll() is None, "strace cannot attach")
    restarted.stop_process()
    restarted.start_process()
    if wait_until(restarted.is_healthy, 60):
        return True, "the restarted node rejoined"
    network.run_json("account", "transfer", network.providers[0].operator, "1")
    return False, (
        f"the ledger commits, and its leader's /health is {leader.fetch_page('/health')[0]}; after 60 s the "
        f"restarted node's is {restarted.fetch_page('/health')}"
    )


run_main(run_test)
