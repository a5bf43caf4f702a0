"""A cluster whose providers have faulty disks."""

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
import urllib.request
from pathlib import Path

IS_CONTROL = os.environ.get("CONTROL") == "1"
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def wait_until(condition, timeout):
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


class Cluster:
    """One ledger node and `provider_count` providers, as child processes, in a temporary directory."""

    def __init__(self, provider_count=3, settings=""):
        self.provider_count, self.settings, self.processes = provider_count, settings, {}
        self.root = Path(tempfile.mkdtemp(prefix="bucketlog-"))
        self.network = self.root / "cluster/network.json"
        self.providers = [f"provider-{index}" for index in range(provider_count)]
        os.environ["XDG_DATA_HOME"] = str(self.root / "xdg")

    def create_nodes(self):
        directory = self.root / "cluster"
        try:
            subprocess.run(
                [
                    "bucketlog",
                    "cluster",
                    "up",
                    "--dir",
                    directory,
                    "--ledger-nodes",
                    "1",
                    "--providers",
                    str(self.provider_count),
                ],
                check=True,
                capture_output=True,
            )
        finally:
            subprocess.run(["bucketlog", "cluster", "down", "--dir", directory], capture_output=True)
        self.nodes = {node["name"]: node for node in json.loads((directory / "cluster.json").read_text())}
        for name in self.providers:
            path = self.get_config_path(name)
            path.write_text(re.sub(r"(?m)^threads = \d+", "threads = 2", path.read_text()) + self.settings + "\n")

    def get_directory(self, name):
        return self.root / "cluster/nodes" / name

    def get_config_path(self, name):
        return self.get_directory(name) / f"{name.split('-')[0]}.toml"

    def read_log(self, name):
        return (self.get_directory(name) / "node.log").read_text(errors="replace")

    def start_node(self, name):
        with open(self.get_directory(name) / "node.log", "a") as log:
            command = ["bucketlog", name.split("-")[0], "run", "--config", self.get_config_path(name)]
            self.processes[name] = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def start_nodes(self):
        for name in self.nodes:
            self.start_node(name)
        assert wait_until(lambda: all(map(self.is_healthy, self.nodes)), 60), "the cluster did not start"

    def stop_node(self, name, signal_number=signal.SIGTERM):
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        return process.wait(60)

    def fetch_page(self, name, path):
        try:
            return HTTP.open(f"http://{self.nodes[name]['http_address']}{path}", timeout=2).read().decode()
        except OSError:
            return None

    def is_healthy(self, name):
        return self.fetch_page(name, "/health") is not None

    def get_metric(self, name, metric):
        match = re.search(rf"(?m)^bucketlog_{metric} (\S+)", self.fetch_page(name, "/metrics") or "")
        return float(match[1]) if match else 0

    def run_cli(self, *arguments, data=None, check=True, profile="profile"):
        command = ["bucketlog", "--network", self.network, "--profile", self.root / profile, *map(str, arguments)]
        result = subprocess.run(command, input=data or b"", capture_output=True, timeout=150)
        assert not check or result.returncode == 0, f"{arguments} exited {result.returncode}: {result.stderr}"
        return result

    def remove_nodes(self):
        for name in list(self.processes):
            self.stop_node(name, signal.SIGKILL)
        for path in self.root.glob("mount-*"):
            subprocess.run(["umount", path], capture_output=True)
        shutil.rmtree(self.root, ignore_errors=True)


def run_main(cluster, run_test):
    """`run_test` returns whether the behavior is right, and a one-line description."""
    try:
        cluster.create_nodes()
        is_right, description = run_test(cluster)
        exit_code, line = (0, f"PASS: {description}") if is_right else (1, f"BUG: {description}")
    except Exception as error:
        traceback.print_exc()
        exit_code, line = 2, f"HARNESS ERROR: {error!r}"
    finally:
        cluster.remove_nodes()
    print(line)
    sys.exit(exit_code)


MIB = 1 << 20
