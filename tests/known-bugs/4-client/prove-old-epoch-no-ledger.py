"""A device with stored state must prove every entry while the ledger is down, also one from before a migration.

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


def run_test():
    with Cluster(provider_count=4) as cluster:
        phrase = cluster.get_json("phone", "init", "--providers", cluster.join_ids(0, 1, 2))["recovery_phrase"]
        cluster.get_json("phone", "append", "-", stdin=b"first")
        if not IS_CONTROL:
            cluster.get_json("phone", "migrate", "--to", cluster.join_ids(0, 1, 3))
        cluster.get_json("laptop", "init", "--recover", stdin=phrase.encode())
        cluster.get_json("laptop", "append", "-", stdin=b"second")
        cluster.get_json("laptop", "head")
        time.sleep(2)
        cluster.kill_nodes("ledger-0")
        cluster.get_json("laptop", "append", "-", stdin=b"third")
        cluster.get_json("laptop", "prove", 1)
        if cluster.run_command("laptop", "read", 0).stdout != b"first":
            raise RuntimeError("entry 0 is not readable without the ledger")
        result = cluster.run_command("laptop", "prove", 0)
        if result.returncode != 0:
            return False, f"`read 0` works without the ledger, but `prove 0` gives {cluster.describe_result(result)}"
        is_valid = cluster.run_command("laptop", "verify", "-", stdin=result.stdout).returncode == 0
        return is_valid, f"`prove 0` works without the ledger; is_valid={is_valid}"


run_main(run_test)
