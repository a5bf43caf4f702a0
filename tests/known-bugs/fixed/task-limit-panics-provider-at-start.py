"""Under any task limit, a node must either serve or name that limit, and never panic.

It needs root. CONTROL=1 starts at a limit of 1,000 tasks.
"""

import os
import random
import shutil
import signal
import subprocess
from pathlib import Path

from harness.ledger import IS_CONTROL, replace_text, require_value, run_main, wait_until


def start_at_lowest_limit(node):
    """Raises RLIMIT_NPROC until `node` is healthy. Returns the log of an attempt that has failed without naming the limit."""
    log_path = Path(node.directory, "node.log")
    for task_limit in range(1000 if IS_CONTROL else 1, 1001):
        # The limit counts all tasks of a user, and does not apply to root.
        user_id = random.randrange(200_000, 900_000)
        subprocess.run(["chown", "-R", str(user_id), node.directory], check=True)
        command = ["setpriv", f"--reuid={user_id}", f"--regid={user_id}", "--clear-groups"]
        command += ["prlimit", f"--nproc={task_limit}", shutil.which("bucketlog")]
        with log_path.open("w") as log_file:
            arguments = [*command, node.role, "run", "--config", node.config_file]
            node.process = subprocess.Popen(arguments, stdout=log_file, stderr=log_file)
        wait_until(lambda: node.is_healthy() or not node.is_running() or "task limit" in log_path.read_text(), 120)
        if node.is_healthy():
            return None
        node.stop_process(signal.SIGKILL)
        log = log_path.read_text()
        if "panicked" in log or "task limit" not in log:
            return f"{node.name} with {task_limit} tasks: {log[-500:]}"
    raise RuntimeError(f"{node.name} does not start with 1,000 tasks")


def run_test(network):
    require_value(os.geteuid() == 0, "the script needs root")
    os.chmod(network.directory, 0o755)
    network.create_nodes(ledger_count=1)
    replace_text(network.providers[0].config_file, "threads = 1", "threads = 4")
    nodes = network.ledger_nodes + network.providers
    for node in nodes:
        if failure := start_at_lowest_limit(node):
            return False, failure
    network.run_json("--timeout", "120s", "init")
    network.run_json("--timeout", "120s", "append", "-", input="entry")
    names = [node.name for node in nodes if "panicked" in Path(node.directory, "node.log").read_text()]
    return not names, f"the nodes that have panicked at their lowest limit are {names}"


run_main(run_test)
