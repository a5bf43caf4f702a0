"""A cluster for the programs in programs/."""

import contextlib
import json
import os
import queue
import re
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from pathlib import Path

IS_CONTROL = os.environ.get("CONTROL") == "1"


class Cluster:
    """A local cluster in a temporary directory. Signals go only to its nodes and to child processes."""

    def __init__(self, provider_count=3, window="1h"):
        self.directory = Path(tempfile.mkdtemp(prefix="bucketlog-test-"))
        self.network = self.directory / "cluster" / "network.json"
        self.environment = dict(
            os.environ,
            XDG_DATA_HOME=str(self.directory / "xdg"),
            BUCKETLOG_NETWORK=str(self.network),
            TOKIO_WORKER_THREADS="2",
        )
        self.provider_count, self.window, self.children = provider_count, window, []

    def run_cli(self, *arguments, profile=None, stdin=b"", check=True):
        options = ["--profile", self.directory / profile] if profile else []
        result = subprocess.run(
            ["bucketlog", *map(str, options + list(arguments))],
            input=stdin,
            capture_output=True,
            env=self.environment,
            timeout=150,
        )
        if check and result.returncode:
            raise RuntimeError(f"bucketlog {arguments} exited {result.returncode}: {result.stderr.decode()}")
        return result

    def run_json(self, *arguments, **options):
        return json.loads(self.run_cli("--json", *arguments, **options).stdout)

    def run_cluster_command(self, *arguments):
        return self.run_json("cluster", *arguments, "--dir", self.directory / "cluster")["nodes"]

    def signal_nodes(self, signal_number, names):
        for name in names:
            os.kill(self.pids[name], signal_number)

    def load_nodes(self):
        self.nodes = self.run_cluster_command("status")
        self.pids = {node["name"]: node["pid"] for node in self.nodes if node["pid"]}
        self.providers = [node["name"] for node in self.nodes if node["role"] == "provider"]

    def start_nodes(self, names):
        for name in names:
            self.run_cluster_command("start", name)
        self.load_nodes()

    def read_files(self, profile):
        """Returns the current contents of the bucket's top-level files by name."""
        output_directory = Path(tempfile.mkdtemp(dir=self.directory)) / "files"
        self.run_cli("get", "/", output_directory, profile=profile)
        return {
            path.name: path.read_text()
            for path in sorted(output_directory.glob("*"))
            if path.is_file() and not path.name.startswith(".")
        }

    def __enter__(self):
        try:
            self.run_cluster_command(
                "up", "--providers", self.provider_count, "--ledger-nodes", 3, "--window", self.window
            )
            self.load_nodes()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception):
        for child in self.children:
            child.kill_process()
        try:
            self.load_nodes()
            self.signal_nodes(signal.SIGCONT, self.pids)
        finally:
            self.run_cli("cluster", "down", "--dir", self.directory / "cluster", check=False)
            shutil.rmtree(self.directory, ignore_errors=True)


class Child:
    """A process with line-based stdin, and with stdout and stderr merged."""

    def __init__(self, cluster, label, *command):
        self.label, self.lines = label, queue.Queue()
        self.process = subprocess.Popen(
            list(map(str, command)),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            env=cluster.environment,
        )
        cluster.children.append(self)
        threading.Thread(target=self.read_lines, daemon=True).start()

    def read_lines(self):
        for line in self.process.stdout:
            if not line.startswith("Recovery phrase"):
                print(f"  [{self.label}] {line.rstrip()[:300]}", flush=True)
            self.lines.put(line.rstrip())

    def send_line(self, line):
        self.process.stdin.write(line + "\n")
        self.process.stdin.flush()

    def wait_for_line(self, pattern, timeout=40, is_required=True):
        deadline = time.monotonic() + timeout
        while (remaining := deadline - time.monotonic()) > 0:
            try:
                line = self.lines.get(timeout=remaining)
            except queue.Empty:
                break
            if re.search(pattern, line):
                return line
        if is_required:
            raise RuntimeError(f"{self.label} printed no line matching {pattern!r} within {timeout} s")

    def kill_process(self):
        self.process.kill()
        self.process.wait()


def wait_until(predicate, timeout):
    deadline = time.monotonic() + timeout
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return result


def start_thread(function, *arguments):
    def run_function():
        with contextlib.suppress(OSError):
            function(*arguments)

    threading.Thread(target=run_function, daemon=True).start()


def run_command(child, line):
    child.send_line(line)
    return child.wait_for_line("^done").split(": ", 1)[1]


ONE_WAY_DELAY = 0.1
