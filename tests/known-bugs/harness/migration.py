"""Clusters whose buckets move between providers."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

IS_CONTROL = os.environ.get("CONTROL") == "1"
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def wait_until(predicate, timeout, interval=0.2):
    """Returns the first true value of `predicate`, or None after `timeout` seconds."""
    deadline = time.time() + timeout
    while not (value := predicate()):
        if time.time() >= deadline:
            return None
        time.sleep(interval)
    return value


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

    def start_nodes(self, *nodes, should_wait=True, executable="bucketlog", arguments=(), environment=None, group=None):
        for name in map(self.get_name, nodes):
            with open(self.get_directory(name) / "node.log", "a") as log:
                command = [executable, name.split("-")[0], "run", "--config", self.get_config(name), *arguments]
                self.processes[name] = subprocess.Popen(
                    command,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    env={**self.environment, **(environment or {})},
                    group=group,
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

    def send_signal(self, signal_number, *nodes):
        for node in nodes:
            self.processes[self.get_name(node)].send_signal(signal_number)

    def replace_ids(self, text):
        for index, provider in enumerate(self.ids):
            text = re.sub(provider[:8] + "[0-9a-f]*", f"provider-{index}", text)
        return text

    def describe_result(self, result):
        return self.replace_ids(
            f"exit {result.returncode}: " + " ".join((result.stderr + result.stdout).decode(errors="replace").split())
        )[:600]

    def wait_for_pruning(self):
        record_count = self.read_metric("ledger-0", "ledger_records_total")
        if not wait_until(lambda: self.read_metric("ledger-0", "ledger_pruned_index") >= record_count, 30):
            raise RuntimeError(f"ledger_pruned_index is below {record_count} after 30 s")


def run_main(run_test):
    """`run_test` returns whether the behavior is correct, and a one-line result."""
    try:
        is_correct, message = run_test()
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS ERROR: {' '.join(str(error).split())}")
        sys.exit(2)
    print(("OK: " if is_correct else "BUG: ") + message)
    sys.exit(0 if is_correct else 1)
