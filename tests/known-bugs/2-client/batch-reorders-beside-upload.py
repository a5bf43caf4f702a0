"""S2: a batch keeps its order while the device uploads other blobs over a 2 MB/s uplink. CONTROL=1 omits those uploads."""

import re
import socket
import subprocess
import threading
import time

from harness.links import DEVICE_PROTOCOL, IS_CONTROL, RateLimiter, copy_bytes, run_main


def forward_connection(client, port, limiters):
    try:
        # The TLS ClientHello names the protocol. Only device connections are limited.
        if DEVICE_PROTOCOL not in client.recv(4096, socket.MSG_PEEK):
            limiters = RateLimiter(), RateLimiter()
        server = socket.socket()
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        server.connect(("127.0.0.1", port))
    except OSError:
        return client.close()
    for source, destination, limiter in ((client, server, limiters[0]), (server, client, limiters[1])):
        source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        threading.Thread(target=copy_bytes, args=(source, destination, limiter), daemon=True).start()


def insert_proxy(cluster, name, request_limiter, response_limiter):
    """Makes the stopped provider `name` advertise a loopback proxy that limits its devices' connections."""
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
    cluster.start_cluster("--providers", 3, "--ledger-nodes", 1, "--window", "3s")
    uplink = RateLimiter()
    uplink.bytes_per_second = 2_000_000
    for index in range(3):
        insert_proxy(cluster, f"provider-{index}", uplink, RateLimiter())
    cluster.run_cluster_command("down")
    cluster.start_cluster()
    time.sleep(3)
    command = ["batch-reorders-beside-upload", cluster.network, "0" if IS_CONTROL else "40"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=200)
    return result.returncode if result.returncode in (0, 1) else 2, result.stdout + result.stderr


run_main(run_test)
