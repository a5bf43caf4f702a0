"""A ledger node under a task limit at which it serves must not panic when it catches up.

It needs root. CONTROL=1 sets a limit of 1,000 tasks instead of 8.
"""

import os
import random
import shutil
import subprocess
import time
from pathlib import Path

from harness.ledger import IS_CONTROL, require_value, run_main, wait_until


def run_test(network):
    require_value(os.geteuid() == 0, "the script needs root")
    os.chmod(network.directory, 0o755)
    network.create_nodes(ledger_count=3, provider_count=0)
    network.start_nodes(network.ledger_nodes)
    node = next(node for node in network.ledger_nodes if node is not network.find_leader())
    log_path = Path(node.directory, "node.log")
    # The limit counts all tasks of a user, and does not apply to root.
    user_id = random.randrange(200_000, 900_000)
    user_prefix = ["setpriv", f"--reuid={user_id}", f"--regid={user_id}", "--clear-groups"]

    def start_with_limit():
        subprocess.run(["chown", "-R", str(user_id), node.directory], check=True)
        command = [*user_prefix, "prlimit", f"--nproc={1000 if IS_CONTROL else 8}:1000", shutil.which("bucketlog")]
        with log_path.open("w") as log_file:
            arguments = [*command, "ledger", "run", "--config", node.config_file]
            node.process = subprocess.Popen(arguments, stdout=log_file, stderr=log_file)

    node.stop_process()
    start_with_limit()
    require_value(wait_until(node.is_healthy, 60), "the node does not serve under its limit")
    node.stop_process()
    network.run_json("key")
    for index in range(200):
        network.run_json("account", "transfer", network.run_json("key", profile=f"recipient-{index}")["key"], "1")
    start_with_limit()
    wait_until(lambda: "panicked" in log_path.read_text(), 10)
    if "panicked" not in log_path.read_text():
        return bool(wait_until(node.is_healthy, 60)), "the node has not panicked, and must be healthy"
    subprocess.run([*user_prefix, "prlimit", f"--pid={node.process.pid}", "--nproc=1000"], check=True)
    time.sleep(10)
    lines = [line for line in log_path.read_text().splitlines() if "panicked at" in line or "start threads" in line]
    return (
        False,
        f"{lines[:2]}; {len(lines)} lines; 10 s after the limit was raised, /health is {node.fetch_page('/health')}",
    )


run_main(run_test)
