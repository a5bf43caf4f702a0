"""`ledger resume` must refuse to continue without a committed transfer.

One of the transfer's two nodes is absent, and the other's volume is rolled back. CONTROL=1 restores it as a file copy.
"""

import shutil
import signal
from pathlib import Path

from harness.ledger import IS_CONTROL, require_value, run_main, wait_until

COMMIT_FILE = "raft/log/committed"


def run_test(network):
    network.create_nodes(ledger_count=3, provider_count=0)
    lagging, restored, absent = network.ledger_nodes
    network.start_nodes(network.ledger_nodes)
    network.run_json("key")
    recipient = network.run_json("key", profile="recipient")["key"]
    lagging.stop_process(signal.SIGKILL)
    data, backup = Path(restored.directory, "data"), Path(network.directory, "backup")
    # The node keeps running, so the copy has everything that the stopped node knows of it.
    restored.process.send_signal(signal.SIGSTOP)
    require_value(wait_until(lambda: is_stopped(restored), 30), "the node does not stop")
    shutil.copytree(data, backup)
    restored.process.send_signal(signal.SIGCONT)
    network.run_json("--timeout", "120s", "account", "transfer", recipient, "1")
    expected_balance = network.run_json("account", profile="recipient")["balance"]
    for node in (restored, absent):
        node.stop_process(signal.SIGKILL)
    if not IS_CONTROL:
        # A volume keeps the inodes of the files whose metadata a node checks.
        (data / "raft/log/voter").replace(backup / "raft/log/voter")
        (backup / "raft/log/timestamp").unlink(missing_ok=True)
        contents = (backup / COMMIT_FILE).read_bytes()
        (data / COMMIT_FILE).replace(backup / COMMIT_FILE).write_bytes(contents)
    shutil.rmtree(data)
    backup.rename(data)
    for node in (lagging, restored):
        node.start_process()
        require_value(wait_until(lambda node=node: node.fetch_page("/health")[0], 60), "the node does not answer")
    result = network.run_command("ledger", "resume", "--config", lagging.config_file)
    if "--accept-data-loss" in result.stderr:
        return True, "the command refuses"
    require_value(result.returncode == 0, result.stderr)
    balance = network.run_json("account", profile="recipient")["balance"]
    return balance == expected_balance, f"the command exited 0, and the balance of {expected_balance} is now {balance}"


def is_stopped(node):
    threads = Path(f"/proc/{node.process.pid}/task").glob("*/stat")
    return all(path.read_text().rpartition(")")[2].split()[0] == "T" for path in threads)


run_main(run_test)
