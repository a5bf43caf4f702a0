"""A provider that is still recovering from a declared disk loss must get no verdict because the bucket migrates meanwhile.

CONTROL=1 omits the migration.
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

    def read_metric(self, node, name):
        match = re.search(rf"^bucketlog_{name} (\S+)", self.fetch_page(node, "/metrics")[1], re.M)
        return float(match[1]) if match else None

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

    def replace_ids(self, text):
        for index, provider in enumerate(self.ids):
            text = re.sub(provider[:8] + "[0-9a-f]*", f"provider-{index}", text)
        return text

    def describe_result(self, result):
        return self.replace_ids(
            f"exit {result.returncode}: " + " ".join((result.stderr + result.stdout).decode(errors="replace").split())
        )[:600]


import contextlib
import socket
import threading

from harness.migration import HTTP, IS_CONTROL, run_main, wait_until


class SharedLink:
    """Loopback TCP proxies whose responses to the process `slow_pid` share one link of `bytes_per_second`."""

    def __init__(self, bytes_per_second):
        self.bytes_per_second, self.free_time, self.slow_pid, self.lock = bytes_per_second, 0, None, threading.Lock()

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
            for arguments in ((client, upstream, False), (upstream, client, self.is_slow_client(client))):
                arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy_bytes, args=arguments, daemon=True).start()

    def is_slow_client(self, client):
        try:
            addresses = ["0100007F:%04X" % address[1] for address in (client.getpeername(), client.getsockname())]
            rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
            names = {f"socket:[{row[9]}]" for row in rows if row[1:3] == addresses}
            return any(path.resolve().name in names for path in Path(f"/proc/{self.slow_pid}/fd").iterdir())
        except OSError:
            return False

    def copy_bytes(self, source, destination, is_limited):
        try:
            while data := source.recv(1 << 13):
                if is_limited and (rate := self.bytes_per_second):
                    with self.lock:
                        # The 20 ms of credit absorb the delays of this process.
                        end_time = self.free_time = max(self.free_time, time.time() - 0.02) + len(data) / rate
                    time.sleep(max(0, end_time - time.time()))
                destination.sendall(data)
        except OSError:
            pass
        for connection in (source, destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def run_test():
    with Cluster(provider_count=4) as cluster:
        # The recovery of 160 MiB takes about 70 s, as that of 9 GB does at full speed.
        link = SharedLink(2_500_000)
        for index in (1, 2, 3):
            link.add_proxy(cluster, index)
        time.sleep(1)
        (cluster.directory / "file").write_bytes(os.urandom(160 << 20))
        cluster.get_json("owner", "init", "--providers", cluster.join_ids(0, 1, 2))
        cluster.get_json("owner", "put", "file")
        cluster.kill_nodes(0)
        shutil.rmtree(cluster.get_directory(0) / "data")
        cluster.start_nodes(0, should_wait=False)
        link.slow_pid = cluster.processes["provider-0"].pid
        time.sleep(4)
        if not 0 < (entry_count := cluster.read_metric(0, "entries")) < 40:
            raise RuntimeError(f"provider-0 has {entry_count} entries after 4 s, expected 1 to 39")
        if not IS_CONTROL:
            cluster.get_json("owner", "migrate", "--to", cluster.join_ids(0, 1, 3))
        result = cluster.run_command("owner", "audit", "--evidence-dir", "evidence")
        paths = list(cluster.directory.glob("evidence/*"))
        if not paths:
            return True, f"audit exited {result.returncode} with no evidence"
        print(cluster.describe_result(cluster.run_command("owner", "verify", paths[0])))
        faults = next(
            row["faults"] for row in cluster.get_json("owner", "providers")["providers"] if row["id"] == cluster.ids[0]
        )
        return (
            False,
            f"audit exited {result.returncode} with evidence against the honest, recovering provider-0; faults={json.dumps(faults)}",
        )


run_main(run_test)
