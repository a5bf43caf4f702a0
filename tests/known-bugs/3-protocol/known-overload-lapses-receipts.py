"""W6: overload lapses no receipt. Eight users upload 12 MiB each over peer links of 2 MB/s. CONTROL=1 has one user with 2 MiB."""

import os
import re
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.links import IS_CONTROL, RateLimiter, forward_connection, run_main


def insert_proxy(cluster, name, request_limiter, response_limiter):
    """Makes the stopped provider `name` advertise a loopback proxy that limits its peers' connections."""
    listener, port = socket.create_server(("127.0.0.1", 0)), int(cluster.nodes[name]["address"].split(":")[1])
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    path = cluster.cluster_directory / "nodes" / name / "provider.toml"
    path.write_text(
        re.sub(
            "advertised_address = .*", f'advertised_address = "127.0.0.1:{listener.getsockname()[1]}"', path.read_text()
        )
    )

    def accept_connections():
        while True:
            arguments = listener.accept()[0], port, (request_limiter, response_limiter)
            threading.Thread(target=forward_connection, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()


def run_test(cluster):
    cluster.start_cluster("--providers", 3, "--ledger-nodes", 1)
    limiters = [RateLimiter() for _ in range(6)]
    for index in range(3):
        insert_proxy(cluster, f"provider-{index}", *limiters[2 * index : 2 * index + 2])
    # The second restart replaces the links that were opened to the previously registered addresses.
    for _ in range(2):
        cluster.run_cluster_command("down")
        cluster.start_cluster()
        time.sleep(2)
    profiles = [f"user-{index}" for index in range(1 if IS_CONTROL else 8)]
    for profile in profiles:
        cluster.run_command("init", profile=profile)
    for limiter in limiters:
        limiter.bytes_per_second = 2_000_000
    (cluster.directory / "file").write_bytes(os.urandom((2 if IS_CONTROL else 12) << 20))

    def upload_file(profile):
        exit_code = cluster.run_command("put", "file", profile=profile, check=False).returncode
        cluster.run_command("dispute", profile=profile, check=False)
        return exit_code

    with ThreadPoolExecutor(len(profiles)) as executor:
        exit_codes = list(executor.map(upload_file, profiles))
    causes = [
        (cause["cause"], cause["count"])
        for provider in cluster.run_json("providers")["providers"]
        for cause in provider["faults"]["causes"]
    ]
    lapse_count = sum(count for cause, count in causes if cause in ("lapsed_receipt", "late_save", "withheld_entry"))
    return int(lapse_count > 0), f"{lapse_count} receipts lapsed; `put` exit codes {exit_codes}; verdicts {causes}"


run_main(run_test)
