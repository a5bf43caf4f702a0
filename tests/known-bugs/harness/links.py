"""A cluster with proxies on its links."""

import contextlib
import json
import os
import re
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

IS_CONTROL = os.environ.get("CONTROL") == "1"


class Cluster:
    """A local cluster in a new temporary directory."""

    def __init__(self, directory):
        self.directory = Path(directory)
        self.cluster_directory = self.directory / "cluster"
        self.network = self.cluster_directory / "network.json"
        self.environment = {
            **os.environ,
            "XDG_DATA_HOME": str(self.directory / "xdg"),
            "BUCKETLOG_NETWORK": str(self.network),
        }

    def run_command(self, *arguments, profile="owner", stdin=b"", check=True):
        command = ["bucketlog", "--profile", self.directory / profile, *map(str, arguments)]
        result = subprocess.run(
            command, input=stdin, capture_output=True, env=self.environment, cwd=self.directory, timeout=150
        )
        if check and result.returncode:
            raise RuntimeError(f"{arguments} exited {result.returncode}: {result.stderr.decode().strip()}")
        return result

    def run_json(self, *arguments, **options):
        return json.loads(self.run_command("--json", *arguments, **options).stdout)

    def run_cluster_command(self, *arguments, **options):
        return self.run_command("cluster", *arguments, "--dir", self.cluster_directory, **options)

    def start_cluster(self, *options):
        self.run_cluster_command("up", *options)
        self.nodes = {node["name"]: node for node in json.loads((self.cluster_directory / "cluster.json").read_text())}

    def join_provider_ids(self, *indexes):
        return ",".join(self.nodes[f"provider-{index}"]["id"] for index in indexes)


def run_main(run_test):
    cluster = Cluster(tempfile.mkdtemp(prefix="bucketlog-test-"))
    try:
        exit_code, message = run_test(cluster)
    except Exception as error:
        exit_code, message = 2, f"{type(error).__name__}: {error}"
    finally:
        cluster.run_cluster_command("down", check=False)
        shutil.rmtree(cluster.directory, ignore_errors=True)
    print(["PASS", "BUG", "HARNESS ERROR"][exit_code] + ": " + " ".join(message.split()))
    sys.exit(exit_code)


DEVICE_PROTOCOL = b"bucketlog-device/1"


class RateLimiter:
    def __init__(self):
        self.bytes_per_second, self.free_time, self.byte_count, self.lock = None, 0, 0, threading.Lock()

    def wait_for_capacity(self, byte_count):
        if self.bytes_per_second:
            with self.lock:
                self.byte_count += byte_count
                free_time = self.free_time = (
                    max(self.free_time, time.monotonic() - 0.02) + byte_count / self.bytes_per_second
                )
            time.sleep(max(0, free_time - time.monotonic()))


def copy_bytes(source, destination, limiter):
    try:
        while data := source.recv(8192):
            limiter.wait_for_capacity(len(data))
            destination.sendall(data)
    except OSError:
        pass
    for connection in (source, destination):
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)


def forward_connection(client, port, limiters):
    try:
        # The TLS ClientHello names the protocol. Device connections are not limited.
        if DEVICE_PROTOCOL in client.recv(4096, socket.MSG_PEEK):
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
    """Makes provider `name` advertise, from its next start, a loopback proxy that limits its peers' connections."""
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


class Proxy:
    """Forwards loopback connections to `target_address` until `close_connections` is called."""

    def __init__(self, target_address):
        self.target_port, self.sockets = int(target_address.split(":")[1]), []
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            try:
                client = self.listener.accept()[0]
            except OSError:
                return
            try:
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            self.sockets += [client, server]
            for source, destination in ((client, server), (server, client)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy_bytes, args=(source, destination), daemon=True).start()

    def copy_bytes(self, source, destination):
        try:
            while data := source.recv(65536):
                destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def close_connections(self):
        for connection in [self.listener, *self.sockets]:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
