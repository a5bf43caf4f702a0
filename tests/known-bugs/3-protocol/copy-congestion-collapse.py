"""An exit must move 20 buckets of 3 MiB over a link of 20 Mbit/s, which carries them in 26 s.

CONTROL=1 moves the same buckets over the same link one at a time.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from pathlib import Path


class Cluster:
    """A local cluster whose nodes are child processes. A node is a provider index or a name such as `ledger-0`."""

    def __init__(self, provider_count=6, ledger_count=1, market=None, provider_settings="", ledger_settings=""):
        self.options = (provider_count, ledger_count, market or {}, provider_settings, ledger_settings)
        self.processes = {}

    def __enter__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="bucketlog-test-"))
        try:
            self.create_nodes(*self.options)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception):
        self.kill_nodes(*list(self.processes))
        shutil.rmtree(self.directory, ignore_errors=True)

    def create_nodes(self, provider_count, ledger_count, market, provider_settings, ledger_settings):
        root = self.directory / "cluster"
        self.network = root / "network.json"
        self.environment = {**os.environ, "XDG_DATA_HOME": str(self.directory / "xdg")}

        def run(*arguments):
            return subprocess.run(
                ["bucketlog", "cluster", *map(str, arguments), "--dir", root],
                check=True,
                capture_output=True,
                env=self.environment,
            )

        try:
            run("up", "--providers", provider_count, "--ledger-nodes", ledger_count)
        finally:
            run("down")
        self.nodes = {node["name"]: node for node in json.loads((root / "cluster.json").read_text())}
        self.ids = [self.nodes[f"provider-{index}"]["id"] for index in range(provider_count)]
        genesis = json.loads(self.network.read_text())
        genesis["market"].update(market)
        self.network.write_text(json.dumps(genesis))
        # The genesis file applies only to a new network, so every node restarts with an empty data directory.
        for name in self.nodes:
            shutil.rmtree(self.get_directory(name) / "data")
            (self.get_directory(name) / "ledger.bootstrap").touch()
            path = self.get_config(name)
            settings = provider_settings if name.startswith("provider") else ledger_settings
            path.write_text(re.sub(r"threads = \d+", "threads = 2", path.read_text()) + settings + "\n")
        self.start_nodes(*self.nodes)

    def get_name(self, node):
        return f"provider-{node}" if isinstance(node, int) else node

    def get_directory(self, node):
        return self.directory / "cluster" / "nodes" / self.get_name(node)

    def get_config(self, node):
        return self.get_directory(node) / (self.get_name(node).split("-")[0] + ".toml")

    def join_ids(self, *indexes):
        return ",".join(self.ids[index] for index in indexes)

    def fetch_page(self, node, path):
        try:
            with HTTP.open(f"http://{self.nodes[self.get_name(node)]['http_address']}{path}", timeout=3) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()
        except OSError:
            return 0, ""

    def start_nodes(self, *nodes, should_wait=True):
        for name in map(self.get_name, nodes):
            with open(self.get_directory(name) / "node.log", "a") as log:
                command = ["bucketlog", name.split("-")[0], "run", "--config", self.get_config(name)]
                self.processes[name] = subprocess.Popen(
                    command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=self.environment
                )
        for node in nodes if should_wait else ():
            if not wait_until(lambda: self.fetch_page(node, "/health")[0] == 200, 60, 0.05):
                raise RuntimeError(f"{self.get_name(node)} is not healthy after 60 s")

    def kill_nodes(self, *nodes, signal_number=signal.SIGKILL):
        processes = [self.processes.pop(self.get_name(node)) for node in nodes]
        for process in processes:
            process.send_signal(signal_number)
        for process in processes:
            process.wait()

    def run_command(self, profile, *arguments, stdin=b""):
        command = [
            "bucketlog",
            "--network",
            self.network,
            "--profile",
            self.directory / profile,
            "--json",
            *map(str, arguments),
        ]
        return subprocess.run(
            command, input=stdin, capture_output=True, env=self.environment, cwd=self.directory, timeout=200
        )

    def get_json(self, profile, *arguments, stdin=b""):
        result = self.run_command(profile, *arguments, stdin=stdin)
        if result.returncode != 0:
            raise RuntimeError(f"{arguments} exited {result.returncode}: {result.stderr.decode()}")
        return json.loads(result.stdout)


import contextlib
import socket
import threading

from harness.migration import HTTP, IS_CONTROL, run_main, wait_until


class SharedLink:
    """Loopback TCP proxies whose responses share one link of `bytes_per_second`. None means no limit."""

    def __init__(self):
        self.bytes_per_second, self.free_time, self.byte_count, self.lock = None, 0, 0, threading.Lock()

    def add_proxy(self, cluster, index):
        """Restarts provider `index` behind a proxy."""
        address, server = cluster.nodes[f"provider-{index}"]["address"], socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self.accept_connections, args=(server, int(address.split(":")[1])), daemon=True).start()
        cluster.kill_nodes(index, signal_number=signal.SIGTERM)
        config, proxy_address = cluster.get_config(index), "127.0.0.1:%d" % server.getsockname()[1]
        config.write_text(
            config.read_text().replace(f'advertised_address = "{address}"', f'advertised_address = "{proxy_address}"')
        )
        cluster.start_nodes(index)

    def accept_connections(self, server, port):
        while True:
            client = server.accept()[0]
            upstream = socket.socket()
            upstream.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
            try:
                upstream.connect(("127.0.0.1", port))
            except OSError:
                client.close()
                continue
            for arguments in ((client, upstream, False), (upstream, client, True)):
                arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy_bytes, args=arguments, daemon=True).start()

    def copy_bytes(self, source, destination, is_response):
        try:
            while data := source.recv(1 << 13):
                if is_response and (rate := self.bytes_per_second):
                    with self.lock:
                        # The 20 ms of credit absorb the delays of this process.
                        end_time = self.free_time = max(self.free_time, time.time() - 0.02) + len(data) / rate
                        self.byte_count += len(data)
                    time.sleep(max(0, end_time - time.time()))
                destination.sendall(data)
        except OSError:
            pass
        for connection in (source, destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def run_test():
    with Cluster(provider_count=4) as cluster:
        link, profiles = SharedLink(), [f"owner-{index}" for index in range(20)]
        for index in (0, 1, 2):
            link.add_proxy(cluster, index)
        time.sleep(1)
        (cluster.directory / "file").write_bytes(os.urandom(3 << 20))
        for profile in profiles:
            cluster.get_json(profile, "init", "--providers", cluster.join_ids(0, 1, 2))
            cluster.get_json(profile, "put", "file")
        link.bytes_per_second, start_time = 2_500_000, time.time()
        for profile in profiles if IS_CONTROL else ():
            cluster.get_json(profile, "migrate", "--to", cluster.join_ids(3, 1, 2))
        cluster.get_json("operator", "provider", "exit", "--config", cluster.get_config(0))

        def count_buckets():
            return cluster.get_json("operator", "provider", "status", "--config", cluster.get_config(0))["bucket_count"]

        wait_until(lambda: count_buckets() == 0, 110, 1)
        moved_count, duration = len(profiles) - count_buckets(), time.time() - start_time
        return (
            moved_count == len(profiles),
            f"{moved_count} of 20 buckets (60 MiB) moved in {duration:.0f} s, and the link carried {link.byte_count >> 20} MiB",
        )


run_main(run_test)
