"""No seal may start while the ledger is down, so the bucket must stay writable on its three healthy primaries.

The destination finishes its copy 50 ms after the last ledger process has exited. CONTROL=1 makes that 1.5 s.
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

from harness.migration import HTTP, IS_CONTROL, run_main, wait_until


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

    def signal_nodes(self, signal_number, *nodes):
        for node in nodes:
            self.processes[self.get_name(node)].send_signal(signal_number)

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


def run_test():
    with Cluster(provider_count=4, ledger_count=3) as cluster:
        cluster.get_json("owner", "init", "--providers", cluster.join_ids(0, 1, 2))
        cluster.get_json("owner", "append", "-", stdin=b"first")
        time.sleep(1)
        # The destination is ready only when two sources have answered. These pauses set the time of that.
        cluster.signal_nodes(signal.SIGSTOP, 1, 2)
        cluster.get_json("owner", "migrate", "--to", cluster.join_ids(0, 1, 3), "--no-wait")
        time.sleep(0.2)
        cluster.signal_nodes(signal.SIGSTOP, 3)
        cluster.signal_nodes(signal.SIGCONT, 1, 2)
        time.sleep(0.5)
        cluster.kill_nodes("ledger-0", "ledger-1", "ledger-2")
        time.sleep(1.5 if IS_CONTROL else 0.05)
        cluster.signal_nodes(signal.SIGCONT, 3)
        if not wait_until(lambda: cluster.read_metric(3, "entries") == 1, 10):
            raise RuntimeError("provider-3 has not copied the bucket after 10 s")
        time.sleep(2)
        result = cluster.run_command("owner", "append", "-", stdin=b"second")
        is_sealed = cluster.get_json("owner", "export", "copy.archive", "--salvage")["is_sealed"]
        return (
            result.returncode == 0,
            f"during the ledger outage, append exits {result.returncode}; is_sealed={is_sealed}",
        )


run_main(run_test)
