"""A network with its own genesis file, accounts and offers."""

import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
from decimal import Decimal
from pathlib import Path

IS_CONTROL = os.environ.get("CONTROL") == "1"
# Each run has its own loopback address, so concurrent runs share no socket.
HOST = f"127.{random.randrange(64, 255)}.{random.randrange(256)}.{random.randrange(1, 255)}"


def wait_until(predicate, timeout_seconds, description):
    deadline = time.monotonic() + timeout_seconds
    while not (value := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description}: not true after {timeout_seconds} s")
        time.sleep(0.1)
    return value


class Node:
    def __init__(self, role, directory, port, description):
        self.role, self.directory, self.port, self.process = role, directory, port, None
        self.id, self.operator = description["id"], description.get("operator")
        self.config_file = directory / f"{role}.toml"

    def start_process(self, executable="bucketlog", extra_arguments=()):
        command = [executable, self.role, "run", "--config", self.config_file, *extra_arguments]
        with open(self.directory / "node.log", "ab") as log_file:
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file)

    def kill_process(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def is_healthy(self):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            return opener.open(f"http://{HOST}:{self.port + 1}/health", timeout=2).status == 200
        except OSError:
            return False


class Network:
    """A network without test credits on loopback, created with the commands of docs/operator-guide.md."""

    def __init__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="bucketlog-"))
        self.ledger_nodes, self.providers, self.ports = [], [], set()
        self.environment = {name: value for name, value in os.environ.items() if not name.startswith("BUCKETLOG_")}
        self.environment["XDG_DATA_HOME"] = str(self.directory / "xdg")

    def run_command(self, *arguments, stdin=b"", check=True, timeout_seconds=120):
        """Runs `bucketlog --json`. The result's `value` is the parsed stdout, or None."""
        command = ["bucketlog", "--json", *map(str, arguments)]
        result = subprocess.run(
            command, input=stdin, capture_output=True, cwd=self.directory, env=self.environment, timeout=timeout_seconds
        )
        if check and result.returncode != 0:
            raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr.decode()}")
        try:
            result.value = json.loads(result.stdout)
        except ValueError:
            result.value = None
        return result

    def get_json(self, *arguments, **options):
        return self.run_command(*arguments, **options).value

    def allocate_port_pair(self):
        for port in random.sample(range(4000, 12000, 2), 200):
            try:
                with socket.socket() as first, socket.socket() as second:
                    first.bind((HOST, port))
                    second.bind((HOST, port + 1))
            except OSError:
                continue
            if port not in self.ports:
                self.ports.add(port)
                return port
        raise RuntimeError("no free port pair in 4000..12000")

    def create_node(self, role, index, settings, *arguments):
        directory, port = self.directory / f"{role}-{index}", self.allocate_port_pair()
        addresses = ["--advertise", f"{HOST}:{port}", "--http", f"{HOST}:{port + 1}"]
        description = self.get_json(role, "init", "--dir", directory, *addresses, *arguments)
        node = Node(role, directory, port, description)
        node.config_file.write_text(f"{node.config_file.read_text()}threads = 2\n{settings}\n")
        return node

    def start_nodes(self, provider_count, market=None, provider_settings="", ledger_settings=""):
        """`market` overrides keys of the genesis file. Each provider offers 4 TiB at 0.01 and 0.002 credits per GiB."""
        self.ledger_nodes = [self.create_node("ledger", index, ledger_settings) for index in range(3)]
        treasury = self.get_json("account", "--key-file", "treasury.key")["account"]
        identities = [f"{node.id}@{HOST}:{node.port}" for node in self.ledger_nodes]
        genesis = self.get_json("ledger", "genesis", "--allocate", f"{treasury}=1000000", *identities)
        genesis["market"].update(market or {})
        for directory in [self.directory, *(node.directory for node in self.ledger_nodes)]:
            (directory / "network.json").write_text(json.dumps(genesis))
        self.environment["BUCKETLOG_NETWORK"] = str(self.directory / "network.json")
        self.providers = [self.create_node("provider", index, provider_settings) for index in range(provider_count)]
        for nodes in (self.ledger_nodes, self.providers):
            for node in nodes:
                node.start_process()
            wait_until(lambda: all(node.is_healthy() for node in nodes), 60, f"every {nodes[0].role} is healthy")
        for provider in self.providers:
            self.send_credits(provider.operator, 2000)
            self.send_credits(provider.id, 10)
            self.run_operator_command(provider, "stake", 1500)
            self.publish_offer(provider, "0.01", "0.002")

    def run_operator_command(self, provider, *arguments):
        return self.get_json("provider", *arguments, "--config", provider.config_file)

    def publish_offer(self, provider, storage_price, write_price, capacity="4TiB"):
        prices = ["--storage-price", storage_price, "--write-price", write_price]
        self.run_operator_command(provider, "offer", *prices, "--capacity", capacity, "--region", "local")

    def send_credits(self, account, amount):
        self.run_command("account", "--key-file", "treasury.key", "transfer", account, amount)

    def create_account(self, selector, amount):
        """`selector` is `--profile DIR` or `--key-file FILE`. Returns the account."""
        account = self.get_json("account", *selector)["account"]
        if amount:
            self.send_credits(account, amount)
        return account

    def get_balance(self, selector):
        return Decimal(self.get_json("account", *selector)["balance"])

    def get_listing(self, provider):
        return next(item for item in self.get_json("providers")["providers"] if item["id"] == provider.id)

    def remove_nodes(self):
        for node in self.providers + self.ledger_nodes:
            node.kill_process()
        shutil.rmtree(self.directory, ignore_errors=True)


def join_ids(providers):
    return ",".join(provider.id for provider in providers)


def main(run_scenario):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    network = Network()
    try:
        is_correct, description = run_scenario(network)
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS ERROR: {error!r}"[:400])
        return 2
    finally:
        network.remove_nodes()
    print(f"{'OK' if is_correct else 'BUG'}: {description}")
    return 0 if is_correct else 1


COMPANY, USER = ("--key-file", "company.key"), ("--profile", "user")


def sign_up_user(network, company, providers, *request_options):
    """Creates a bucket of USER on `providers`, with `company` as its payer and manager."""
    options = ["--request", "--manager", company, "--providers", join_ids(providers), *request_options]
    (network.directory / "requests.txt").write_text(network.get_json(*USER, "init", *options)["request"])
    network.run_command("account", *COMPANY, "create-buckets", "requests.txt")
    return network.get_json(*USER, "init")["bucket"]
