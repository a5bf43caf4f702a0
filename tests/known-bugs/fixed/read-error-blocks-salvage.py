"""One primary is dead, one gets EIO from its disk, and one is intact. `export --salvage` must use the intact one.

Needs strace. CONTROL=1 omits the read errors.
"""

import signal
import subprocess
import time

from harness.ledger import IS_CONTROL, require_value, run_main


def run_test(network):
    network.create_nodes(ledger_count=1)
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)
    _, failing, dead = network.providers
    network.run_json("init")
    for index in range(3):
        network.run_json("append", "-", input=f"entry {index}")
    time.sleep(2)
    dead.stop_process(signal.SIGKILL)
    if not IS_CONTROL:
        options = ["-f", "-qq", "-o", "/dev/null", "-e", "trace=pread64", "-e", "inject=pread64:error=EIO"]
        tracer = subprocess.Popen(["strace", *options, "-p", str(failing.process.pid)])
        network.cleanups.append(tracer.kill)
        time.sleep(1)
        require_value(tracer.poll() is None, "strace cannot attach")
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        result = network.run_command("export", "--salvage", "vault.archive")
        if result.returncode == 0:
            return True, "the salvage succeeded"
        time.sleep(2)
    return False, f"export --salvage exited {result.returncode} for 20 s: {result.stderr.strip()}"


run_main(run_test)
