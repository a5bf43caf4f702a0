"""A replaced ledger node copies a small state over a link of 1 Mbit/s. It must finish within the time of two copies.

The two settings stand in for a log that has been purged. It shapes loopback with tc in its own network namespace.
CONTROL=1 uses 4 Mbit/s.
"""

import os
import shutil
import subprocess
import sys

from harness.ledger import IS_CONTROL, require_value, run_main, wait_until


def run_test(network):
    def run_shell(command):
        return subprocess.check_output(command, shell=True, text=True)

    run_shell("ip link set lo up mtu 1500")
    network.create_nodes(ledger_settings="snapshot_interval_bytes = 65536\narchive_bytes = 0\n")
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)
    result = network.run_command(
        "run",
        "--network",
        network.network_file,
        "--generator-threads",
        "1",
        "--buckets",
        "30000",
        "--rate",
        "1",
        "--duration",
        "1s",
        executable="bucketlog-bench",
    )
    require_value(result.returncode == 0, result.stderr)
    leader = network.find_leader()
    require_value(wait_until(lambda: leader.get_metric("ledger_purged_index"), 10), "the log is not purged")
    replaced = next(node for node in network.ledger_nodes if node is not leader)
    run_shell("tc qdisc add dev lo root handle 1: htb")
    run_shell(
        f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {replaced.address.split(':')[1]} 0xffff flowid 1:1"
    )

    def count_sent_bytes():
        return int(run_shell("tc -s class show dev lo").split("Sent ")[1].split()[0])

    def replace_node(bits_per_second, timeout):
        """Returns whether the node became healthy, and the bytes that it received."""
        replaced.stop_process()
        shutil.rmtree(f"{replaced.directory}/data")
        run_shell(f"tc class replace dev lo parent 1: classid 1:1 htb rate {bits_per_second} quantum 1500")
        run_shell("tc qdisc replace dev lo parent 1:1 bfifo limit 150000")
        previous_bytes = count_sent_bytes()
        replaced.start_process()
        return wait_until(replaced.is_healthy, timeout), count_sent_bytes() - previous_bytes

    is_healthy, copy_bytes = replace_node(100_000_000, 30)
    require_value(is_healthy, "the copy failed on a fast link")
    rate = 4_000_000 if IS_CONTROL else 1_000_000
    timeout = 2 * 8 * copy_bytes / rate + 5
    is_healthy, byte_count = replace_node(rate, timeout)
    state = "healthy" if is_healthy else f"not healthy after {timeout:.0f} s"
    return is_healthy, f"one copy is {copy_bytes} bytes; the node received {byte_count}, and is {state}"


if os.environ.get("IS_IN_NETWORK_NAMESPACE") != "1":
    options = ["--net"] if os.geteuid() == 0 else ["--net", "--map-root-user"]
    if subprocess.call(["unshare", *options, "true"]) != 0:
        print("HARNESS ERROR: cannot create a network namespace")
        sys.exit(2)
    os.execvpe(
        "unshare", ["unshare", *options, sys.executable, __file__], os.environ | {"IS_IN_NETWORK_NAMESPACE": "1"}
    )


run_main(run_test)
