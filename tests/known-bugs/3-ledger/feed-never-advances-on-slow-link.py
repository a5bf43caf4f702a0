"""W5, O1: a provider restarts after 2,240 rounds that the ledger decided. Its link from the ledger carries 800 kbit/s.

The backlog takes under 3 s at that rate. The script shapes loopback with tc in its own network namespace.
CONTROL=1 has a backlog of 640 rounds on the same link.
"""

import os
import subprocess
import sys

from harness.ledger import IS_CONTROL, require_value, run_main, wait_until


def run_test(network):
    def run_shell(command):
        return subprocess.check_output(command, shell=True, text=True)

    run_shell("ip link set lo up mtu 1500")
    network.create_nodes()
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)

    def run_sdk(round_count):
        return subprocess.check_call(["feed-never-advances-on-slow-link", network.network_file, str(round_count)])

    run_sdk(1)
    restarted, stopped = network.providers[:2]
    restarted.stop_process()
    run_sdk(10 if IS_CONTROL else 35)
    run_shell("tc qdisc add dev lo root handle 1: htb")
    run_shell("tc class add dev lo parent 1: classid 1:1 htb rate 800kbit quantum 1500")
    run_shell("tc qdisc add dev lo parent 1:1 bfifo limit 30000")
    # The connection mark selects the ledger's replies on the connections of the restarted provider's group ID.
    ports = ", ".join(node.address.split(":")[1] for node in network.ledger_nodes)
    subprocess.run(
        ["nft", "-f", "-"],
        check=True,
        text=True,
        input=f"""table inet shaping {{ chain output {{
        type filter hook output priority 0;
        meta skgid {GROUP_ID} tcp dport {{ {ports} }} ct mark set 1
        ct mark 1 tcp sport {{ {ports} }} meta priority set 1:1
    }}\n}}""",
    )
    with open(f"{restarted.directory}/node.log", "a") as log_file:
        restarted.process = subprocess.Popen(
            ["bucketlog", "provider", "run", "--config", restarted.config_file],
            stdout=log_file,
            stderr=log_file,
            group=GROUP_ID,
        )
    is_current = bool(wait_until(lambda: restarted.get_metric("ledger_feed_current") == 1, FEED_TIMEOUT_S))
    byte_count = int(run_shell("tc -s class show dev lo").split("Sent ")[1].split()[0])
    require_value(byte_count, "tc shaped no packet")
    health_status = restarted.fetch_page("/health")[0]
    network.run_json("init")
    network.run_json("append", "-", input="first")
    stopped.stop_process()
    result = network.run_command("append", "-", input="second")
    return is_current and result.returncode == 0, (
        f"ledger_feed_current={is_current} and /health={health_status} after {byte_count} bytes from the ledger; "
        f"an append to a new bucket with this provider, one other and the ledger exits {result.returncode}"
    )


GROUP_ID, FEED_TIMEOUT_S = 5000, 60
if os.environ.get("IS_IN_NETWORK_NAMESPACE") != "1":
    options = ["--net"] if os.geteuid() == 0 else ["--net", "--map-root-user"]
    if subprocess.call(["unshare", *options, "true"]) != 0:
        print("HARNESS ERROR: cannot create a network namespace")
        sys.exit(2)
    os.execvpe(
        "unshare", ["unshare", *options, sys.executable, __file__], os.environ | {"IS_IN_NETWORK_NAMESPACE": "1"}
    )


run_main(run_test)
