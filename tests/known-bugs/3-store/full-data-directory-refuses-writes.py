"""data_directory has less than min_free_bytes, and the extra disks have 8 GiB free. Release 0.3 saved a write then.

CONTROL=1 leaves enough space in data_directory.
"""

import os
import subprocess
import sys
import time

from harness.ledger import IS_CONTROL, run_main


def run_test(network):
    network.create_nodes(ledger_count=1, provider_settings="extra_data_directories = ['extra']\n")

    def run_shell(script):
        for node in network.providers:
            subprocess.run(["sh", "-ec", script], cwd=node.directory, check=True)

    # A tmpfs size allocates no memory.
    run_shell("mkdir -p data extra; mount -t tmpfs -o size=4G none data; mount -t tmpfs -o size=8G none extra")
    network.cleanups.append(lambda: run_shell("umount -ql data extra || true"))
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)
    network.run_json("init")
    network.run_json("append", "-", input="first entry")
    if not IS_CONTROL:
        run_shell("mount -o remount,size=800M data")
    time.sleep(5)
    result = network.run_command("append", "-", "--timeout", "20s", input="second entry")
    return result.returncode == 0, f"the second append exits {result.returncode}"


if sys.argv[1:] != ["--in-namespace"]:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, "-u", __file__, "--in-namespace"])
run_main(run_test)
