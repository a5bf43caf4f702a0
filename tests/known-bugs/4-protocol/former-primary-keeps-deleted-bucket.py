"""A former primary with an unfinished receipt must delete its copy and become healthy after `delete-bucket`.

CONTROL=1 deletes the bucket without a migration before it.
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


def obtain_receipt(cluster):
    """Has one primary acknowledge an entry that no peer has received. Returns its index, and leaves it stopped."""
    for proposer in (0, 1, 2, 0, 1, 2):
        peers = [index for index in (0, 1, 2) if index != proposer]
        cluster.signal_nodes(signal.SIGSTOP, *peers)
        cluster.run_command(
            "writer", "--timeout", "1500ms", "append", "-", "--receipt", "receipt.json", stdin=b"acknowledged"
        )
        has_receipt = (cluster.directory / "receipt.json").exists()
        cluster.kill_nodes(0, 1, 2)
        cluster.start_nodes(*(peers if has_receipt else (0, 1, 2)))
        if has_receipt:
            return proposer
        time.sleep(1)
    raise RuntimeError("no primary issued a receipt")


def run_test():
    with Cluster(provider_count=6) as cluster:
        created = cluster.get_json("writer", "init", "--providers", cluster.join_ids(0, 1, 2))
        cluster.get_json("writer", "append", "-", stdin=b"entry")
        proposer = obtain_receipt(cluster)
        if not IS_CONTROL:
            cluster.get_json("writer", "migrate", "--to", cluster.join_ids(3, 4, 5))
        cluster.get_json("writer", "delete-bucket", created["bucket"])
        cluster.start_nodes(proposer)
        time.sleep(45)
        entry_count, status = cluster.read_metric(proposer, "entries"), cluster.fetch_page(proposer, "/health")[0]
        exit_code = cluster.run_command("writer", "export", "deleted.archive", "--salvage").returncode
        return (entry_count, status) == (0, 200), (
            f"45 s after its start, provider-{proposer} holds {entry_count:.0f} entries of the deleted bucket, "
            f"/health is {status}, and salvage exits {exit_code}"
        )


run_main(run_test)
