"""A network of separately configured ledger nodes."""

import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request

IS_CONTROL = os.environ.get("CONTROL") == "1"
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def wait_until(predicate, timeout, interval=0.1):
    """Returns the first true value of `predicate`, or None after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if value := predicate():
            return value
        time.sleep(interval)


def require_value(value, description):
    if not value:
        raise RuntimeError(f"setup failed: {description}")
    return value


class Node:
    def __init__(self, network, role, index):
        self.role, self.name, self.process = role, f"{role}-{index}", None
        self.directory = f"{network.directory}/{self.name}"
        self.config_file = f"{self.directory}/{role}.toml"
        self.address, self.http_address = network.allocate_address(), network.allocate_address()

    def start_process(self, executable="bucketlog", environment=None):
        if environment is None:
            environment = {}
        with open(f"{self.directory}/node.log", "a") as log_file:
            self.process = subprocess.Popen(
                [executable, self.role, "run", "--config", self.config_file],
                stdout=log_file,
                stderr=log_file,
                env=os.environ | environment,
            )

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def stop_process(self, signal_number=signal.SIGTERM):
        if self.is_running():
            self.process.send_signal(signal_number)
            return self.process.wait(60)

    def fetch_page(self, path):
        try:
            with HTTP.open(f"http://{self.http_address}{path}", timeout=2) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()
        except OSError:
            return None, ""

    def is_healthy(self):
        return self.fetch_page("/health")[0] == 200

    def get_metric(self, name):
        lines = (line.split() for line in self.fetch_page("/metrics")[1].splitlines())
        return next((float(fields[1]) for fields in lines if fields[:1] == [f"bucketlog_{name}"]), None)


class Network:
    """Creates nodes as docs/operator-guide.md describes, on a random loopback address."""

    def __init__(self):
        self.directory, self.ledger_nodes, self.providers, self.cleanups = tempfile.mkdtemp(), [], [], []
        self.host, self.next_port = "127.%d.%d.%d" % tuple(random.randrange(2, 250) for _ in range(3)), 7400
        self.network_file, self.executable = f"{self.directory}/network.json", "bucketlog"

    def allocate_address(self):
        self.next_port += 1
        return f"{self.host}:{self.next_port}"

    def run_command(self, *arguments, profile="profile", input=None, executable=None):
        environment = {
            "XDG_DATA_HOME": self.directory,
            "BUCKETLOG_NETWORK": self.network_file,
            "BUCKETLOG_PROFILE": f"{self.directory}/{profile}",
        }
        return subprocess.run(
            [executable or self.executable, *map(str, arguments)],
            env=os.environ | environment,
            input=input,
            capture_output=True,
            text=True,
            timeout=180,
            cwd=self.directory,
        )

    def run_json(self, *arguments, **options):
        result = self.run_command("--json", *arguments, **options)
        require_value(result.returncode == 0, f"{arguments} exited {result.returncode}: {result.stderr}")
        return json.loads(result.stdout)

    def create_nodes(
        self,
        ledger_count=5,
        provider_count=3,
        genesis_options=("--test-network",),
        market=None,
        ledger_settings="",
        provider_settings="",
    ):
        if market is None:
            market = {}
        self.ledger_nodes = [Node(self, "ledger", index) for index in range(ledger_count)]
        identities = [
            self.initialize_node(node, "threads = 2\n" + ledger_settings)["identity"] for node in self.ledger_nodes
        ]
        self.genesis = json.loads(self.run_command("ledger", "genesis", *genesis_options, *identities).stdout)
        self.genesis["market"].update(market)
        for directory in [self.directory] + [node.directory for node in self.ledger_nodes]:
            with open(f"{directory}/network.json", "w") as file:
                json.dump(self.genesis, file)
        self.providers = [Node(self, "provider", index) for index in range(provider_count)]
        for node in self.providers:
            node.operator = self.initialize_node(node, "threads = 1\n" + provider_settings)["operator"]

    def initialize_node(self, node, settings):
        result = self.run_json(
            node.role, "init", "--dir", node.directory, "--advertise", node.address, "--http", node.http_address
        )
        node.id = result["id"]
        with open(node.config_file, "a") as file:
            file.write(settings)
        return result

    def start_nodes(self, nodes):
        for node in nodes:
            node.start_process(self.executable)
        require_value(wait_until(lambda: all(node.is_healthy() for node in nodes), 60), "nodes are not healthy")

    def find_leader(self):
        def is_leader(node):
            return node.is_running() and node.get_metric("ledger_is_leader") == 1 and node.is_healthy()

        return require_value(wait_until(lambda: next(filter(is_leader, self.ledger_nodes), None), 30), "no leader")

    def delete_network(self):
        for cleanup in self.cleanups:
            cleanup()
        for node in self.providers + self.ledger_nodes:
            node.stop_process(signal.SIGKILL)
        if os.environ.get("KEEP") != "1":
            shutil.rmtree(self.directory, ignore_errors=True)


def replace_text(path, old_text, new_text):
    with open(path) as file:
        text = file.read()
    with open(path, "w") as file:
        file.write(text.replace(old_text, new_text))


def run_main(run_test):
    """`run_test` returns whether the behavior is correct, and a description."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    network = Network()
    try:
        is_correct, description = run_test(network)
        exit_code, line = (0, f"PASS: {description}") if is_correct else (1, f"BUG: {description}")
    except Exception as error:
        traceback.print_exc()
        exit_code, line = 2, f"HARNESS ERROR: {error!r}"
    finally:
        network.delete_network()
    print(line)
    sys.exit(exit_code)
