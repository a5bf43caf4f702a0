#!/usr/bin/env python3
"""Sets up and runs a test network on a list of hosts.

Run the same command on every host, with that host's name in --host. Keys are derived from --secret, so the hosts
exchange no files. Anyone who knows the secret can act as any node: do not use this for real data.

    hosts.py start --host "$(hostname)" --ledgers a,b,c,d,e --providers f,g,h,h --secret test --dir /var/tmp/net

A host runs one node for each time that it is listed. Every host, listed or not, gets DIR/network.json.

A provider that is started with --fault-dir runs inside bucketlog-bench, and misbehaves from the action `withhold`,
`equivocate` or `drop_blobs` (a tenth of them) until `behave`.
"""

import argparse
import hashlib
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path

START_TIMEOUT_SECONDS = 120
SIGNALS = {"stop": signal.SIGTERM, "kill": signal.SIGKILL, "pause": signal.SIGSTOP, "resume": signal.SIGCONT}
# The forms of crates/bucketlog-bench/src/node/state.rs.
HEALTHY_STATE: dict[str, object] = {
    "behavior": "Honest",
    "discard": None,
    "clock_offset_ms": 0,
    "delay_ms": 0,
    **{f"is_{name}": False for name in ["outsourcing", "inbound_blocked", "outbound_blocked"]},
    **{f"is_{name}": False for name in ["disk_full", "sync_failing", "sync_skipped"]},
}
BEHAVIORS: dict[str, dict[str, object]] = {
    "withhold": {"behavior": "Withhold"},
    "equivocate": {"behavior": "Equivocate"},
    "drop_blobs": {"discard": {"parts_per_million": 100_000, "is_oldest_first": False}},
    "behave": {},
}


@dataclass(frozen=True)
class Node:
    role: str
    name: str
    host: str
    # The gRPC port. The next one serves HTTP on the loopback interface.
    port: int


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    actions = ["start", "wait", "metrics", *SIGNALS, *BEHAVIORS]
    parser.add_argument("action", choices=actions, help="applies to this host's nodes")
    parser.add_argument("--host", required=True, help="this host, as the lists name it")
    parser.add_argument("--ledgers", required=True, help="comma-separated hosts of ledger-0, ledger-1, ...")
    parser.add_argument("--providers", required=True, help="comma-separated hosts of provider-0, provider-1, ...")
    parser.add_argument("--secret", required=True, help="any text; the same on all hosts")
    parser.add_argument("--dir", required=True, type=Path, help="receives keys, configuration files and data")
    parser.add_argument("--log-dir", type=Path, help="receives NAME.log and NAME.pid [default: --dir]")
    parser.add_argument("--only", help="comma-separated node names or roles to which the action is limited")
    parser.add_argument("--executable", default="bucketlog")
    parser.add_argument("--bench-executable", default="bucketlog-bench")
    parser.add_argument("--fault-dir", type=Path, help="enables faults in this host's providers, and gets their state")
    parser.add_argument("--trace-dir", type=Path, help="receives each provider's NAME.csv; see time-budget/record.py")
    parser.add_argument("--first-port", type=int, default=7400)
    parser.add_argument("--window", default="60s", help="the length of a leader's window")
    parser.add_argument("--repair-delay-ms", type=int, help="time offline after which a provider's buckets move")
    for role in ["provider", "ledger"]:
        parser.add_argument(f"--{role}-setting", action="append", default=[], help="a TOML line, such as threads=2")
    arguments = parser.parse_args()
    if arguments.action in BEHAVIORS and not arguments.fault_dir:
        parser.error(f"{arguments.action} needs the --fault-dir with which the provider was started")
    arguments.log_dir = arguments.log_dir or arguments.dir
    return arguments


def list_nodes(arguments: argparse.Namespace) -> list[Node]:
    nodes: list[Node] = []
    for role, hosts in [("ledger", arguments.ledgers), ("provider", arguments.providers)]:
        for index, host in enumerate(host.strip() for host in hosts.split(",")):
            port = arguments.first_port + 2 * sum(node.host == host for node in nodes)
            nodes.append(Node(role, f"{role}-{index}", host, port))
    return nodes


def run_command(arguments: argparse.Namespace, *words: object) -> bytes:
    return subprocess.run([arguments.executable, *map(str, words)], check=True, stdout=subprocess.PIPE).stdout


def write_file(path: Path, contents: bytes) -> None:
    """Writes durably, because tests cut the hosts' power."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file:
        file.write(contents)
        file.flush()
        os.fsync(file.fileno())


def init_node(arguments: argparse.Namespace, node: Node, directory: Path) -> dict[str, str]:
    """Creates the node's keys and configuration file, and returns the output of `init`."""
    directory.mkdir(parents=True, exist_ok=True)
    for name in ["node.key", "operator.key"]:
        seed = hashlib.sha256(f"{arguments.secret}/{node.name}/{name}".encode())
        write_file(directory / name, seed.hexdigest().encode())
    network = ["--network", arguments.dir / "network.json"] if node.role == "provider" else []
    options = ["--json", "--dir", directory, "--advertise", f"{node.host}:{node.port}", *network]
    output: dict[str, str] = json.loads(run_command(arguments, node.role, "init", *options))
    return output


def create_genesis(arguments: argparse.Namespace, nodes: list[Node]) -> None:
    with tempfile.TemporaryDirectory() as directory:
        ledger_nodes = [node for node in nodes if node.role == "ledger"]
        identities = [init_node(arguments, node, Path(directory, node.name))["identity"] for node in ledger_nodes]
    genesis = run_command(arguments, "ledger", "genesis", "--test-network", "--window", arguments.window, *identities)
    if arguments.repair_delay_ms:
        genesis = re.sub(rb'("repair_delay_ms": *)[0-9]+', rb"\g<1>%d" % arguments.repair_delay_ms, genesis)
    write_file(arguments.dir / "network.json", genesis)


def find_process(arguments: argparse.Namespace, node: Node) -> int | None:
    """Returns the ID of the node's process, or None. A process that has reused the ID has another command line."""
    try:
        process_id = int((arguments.log_dir / f"{node.name}.pid").read_text())
        command_line = Path(f"/proc/{process_id}/cmdline").read_text()
    except (OSError, ValueError):
        return None
    return process_id if f"/{node.name}/{node.role}.toml" in command_line else None


def set_behavior(directory: Path, action: str) -> None:
    """Replaces the state file atomically, because the provider polls it."""
    write_file(directory / "state.tmp", json.dumps(HEALTHY_STATE | BEHAVIORS[action]).encode())
    (directory / "state.tmp").replace(directory / "state.json")


def create_fault_directory(directory: Path) -> None:
    (directory / "statements").mkdir(parents=True, exist_ok=True)
    write_file(directory / "setup.json", json.dumps({"is_target": True}).encode())
    if not (directory / "state.json").exists():
        set_behavior(directory, "behave")


def start_node(arguments: argparse.Namespace, node: Node) -> None:
    directory = arguments.dir.resolve() / node.name
    config_file = directory / f"{node.role}.toml"
    if not config_file.exists():
        init_node(arguments, node, directory)
        write_file(directory / "network.json", (arguments.dir / "network.json").read_bytes())
        settings = "".join(f"{line}\n" for line in getattr(arguments, f"{node.role}_setting"))
        write_file(config_file, settings.encode() + config_file.read_bytes())
    if find_process(arguments, node) is None:
        command = [arguments.executable, node.role, "run", "--config", config_file]
        if arguments.fault_dir and node.role == "provider":
            create_fault_directory(arguments.fault_dir / node.name)
            command = [arguments.bench_executable, *command[1:], "--fault-directory", arguments.fault_dir / node.name]
        elif arguments.trace_dir and node.role == "provider":
            arguments.trace_dir.mkdir(parents=True, exist_ok=True)
            trace_file = arguments.trace_dir / f"{node.name}.csv"
            command = [arguments.bench_executable, *command[1:], "--trace-file", trace_file]
        with open(arguments.log_dir / f"{node.name}.log", "ab") as log:
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        (arguments.log_dir / f"{node.name}.pid").write_text(str(process.pid))


def fetch_page(node: Node, path: str) -> str:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://127.0.0.1:{node.port + 1}{path}", timeout=5) as response:
        return str(response.read(), "utf-8")


def wait_for_node(node: Node) -> None:
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while True:
        try:
            fetch_page(node, "/health")
            return
        except OSError as error:
            if time.monotonic() > deadline:
                sys.exit(f"{node.name} is not ready after {START_TIMEOUT_SECONDS} s: {error}")
            time.sleep(0.1)


def print_metrics(arguments: argparse.Namespace, node: Node) -> None:
    """Prints one JSON line with the node's metrics, peak memory and CPU time."""
    process_id = find_process(arguments, node)
    if process_id is None:
        return
    samples = (line.split() for line in fetch_page(node, "/metrics").splitlines() if not line.startswith("#"))
    values: dict[str, float] = {name.removeprefix("bucketlog_"): json.loads(value) for name, value in samples}
    status = dict(line.split(":", 1) for line in Path(f"/proc/{process_id}/status").read_text().splitlines())
    ticks = Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()[11:13]
    values["peak_rss_bytes"] = 1024 * int(status["VmHWM"].split()[0])
    values["cpu_seconds"] = sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")
    print(json.dumps({"node": node.name, **values}))


def main() -> None:
    arguments = parse_arguments()
    nodes = list_nodes(arguments)
    if arguments.action == "start":
        arguments.dir.mkdir(parents=True, exist_ok=True)
        arguments.log_dir.mkdir(parents=True, exist_ok=True)
        if not (arguments.dir / "network.json").exists():
            create_genesis(arguments, nodes)
    for node in nodes:
        if node.host != arguments.host or arguments.only and not {node.name, node.role} & {*arguments.only.split(",")}:
            continue
        if arguments.action == "start":
            start_node(arguments, node)
        elif arguments.action == "wait":
            wait_for_node(node)
        elif arguments.action == "metrics":
            print_metrics(arguments, node)
        elif arguments.action in BEHAVIORS:
            if node.role == "provider":
                set_behavior(arguments.fault_dir / node.name, arguments.action)
        elif process_id := find_process(arguments, node):
            os.kill(process_id, SIGNALS[arguments.action])


if __name__ == "__main__":
    main()
