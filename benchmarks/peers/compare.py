#!/usr/bin/env python3
"""Compares saved writes on Bucketlog, NATS JetStream and etcd. See README.md in this directory."""

import argparse
import contextlib
import itertools
import json
import os
import shutil
import signal
import socket
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from pathlib import Path

SERVER_COUNT = 3
PAYLOAD_BYTES = 4096
KEY_COUNT = 100_000
CURVE_CONCURRENCIES = [16, 64, 256, 1024, 4096, 8192]
REPOSITORY = Path(__file__).resolve().parents[2]
TARGET_DIRECTORY = Path(os.environ.get("CARGO_TARGET_DIR", REPOSITORY / "target")).resolve()

# The keys that both load generators print, and their column titles.
METRICS = {
    "saved_per_second": "Writes/s",
    "saved_p50_ms": "p50, ms",
    "saved_p99_ms": "p99, ms",
    "server_cpu_us_per_write": "Server CPU per write, µs",
}
Result = dict[str, float]


@dataclass(frozen=True)
class Setup:
    """One way to run a system."""

    system: str
    # Whether each node has its own third of the server CPUs.
    is_pinned: bool
    # Streams for NATS, connections for etcd, and threads per provider for Bucketlog.
    parallelism: int
    # The writes in flight.
    concurrency: int

    def __str__(self) -> str:
        unit = {"nats": "streams", "etcd": "connections", "bucketlog": "threads"}[self.system]
        pinning = "pinned" if self.is_pinned else "unpinned"
        return f"{self.system}, {unit}={self.parallelism}, {pinning}, {self.concurrency} in flight"


def parse_cpus(text: str) -> list[int]:
    ranges = [part.split("-") for part in text.split(",")]
    return sorted({cpu for bounds in ranges for cpu in range(int(bounds[0]), int(bounds[-1]) + 1)})


def format_cpus(cpus: Sequence[int]) -> str:
    return ",".join(map(str, cpus))


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--systems", nargs="+", choices=RUNNERS, default=list(RUNNERS), help="systems to run")
    parser.add_argument("--nats", default="nats-server", help="NATS executable, version 2.11 or later")
    parser.add_argument("--etcd", default="etcd", help="etcd executable, version 3.5 or later")
    parser.add_argument("--server-cpus", type=parse_cpus, default="0-11", help="CPUs of all servers")
    parser.add_argument("--generator-cpus", type=parse_cpus, default="12-23", help="CPUs of the load generator")
    parser.add_argument("--dir", type=Path, default="/var/tmp", help="parent of the data directories, on a real disk")
    parser.add_argument("--concurrency", type=int, nargs="+", default=[4096, 8192], help="writes in flight to try")
    parser.add_argument("--warm-up", type=int, default=2, help="seconds of load before each measurement")
    parser.add_argument("--duration", type=int, default=10, help="seconds of each measured run")
    parser.add_argument("--tuning-duration", type=int, default=4, help="seconds per tuning run; 0 skips tuning")
    parser.add_argument("--repeats", type=int, default=3, help="measured runs of each system")
    parser.add_argument("--curve", type=Path, help="CSV file for each system's latency at 16 to 8,192 writes in flight")
    options = parser.parse_args()
    if (
        min(options.duration, options.repeats, *options.concurrency) < 1
        or min(options.warm_up, options.tuning_duration) < 0
    ):
        parser.error("--duration, --repeats and --concurrency must be positive, and no duration negative")
    if not options.server_cpus or len(options.server_cpus) % SERVER_COUNT:
        parser.error(f"the number of --server-cpus must be a multiple of {SERVER_COUNT}")
    if missing_cpus := {*options.server_cpus, *options.generator_cpus} - os.sched_getaffinity(0):
        parser.error(f"CPUs {format_cpus(sorted(missing_cpus))} are not available")
    for system in {"nats", "etcd"}.intersection(options.systems):
        if not shutil.which(executable := getattr(options, system)):
            parser.error(f"{executable} not found: install it as README.md describes, and pass --{system} PATH")
    return options


def allocate_addresses() -> tuple[list[str], list[str]]:
    """Returns a free client address and a free cluster address for each node."""
    with contextlib.ExitStack() as stack:
        sockets = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(2 * SERVER_COUNT)]
        addresses = [f"127.0.0.1:{listener.getsockname()[1]}" for listener in sockets]
    return addresses[:SERVER_COUNT], addresses[SERVER_COUNT:]


@contextlib.contextmanager
def start_server(command: list[str], cpus: list[int], log_path: Path) -> Iterator[int]:
    """Runs a Go server for the duration of the context, and yields its process ID."""
    # Less frequent garbage collection trades memory, which is not compared, for CPU time.
    environment = {"GOGC": "400", **os.environ}
    command = ["taskset", "--cpu-list", format_cpus(cpus), *command]
    with log_path.open("w") as log, subprocess.Popen(command, stdout=log, stderr=log, env=environment) as process:
        try:
            yield process.pid
        except subprocess.CalledProcessError:
            print(f"End of {log_path.name}:", *log_path.read_text().splitlines()[-10:], sep="\n", file=sys.stderr)
            raise
        finally:
            process.kill()


def run_generator(command: Sequence[object]) -> Result:
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE) as process:
        try:
            output, _ = process.communicate()
        finally:
            # SIGTERM, unlike SIGKILL, lets bucketlog-bench stop its nodes.
            process.terminate()
    if process.returncode:
        raise subprocess.CalledProcessError(process.returncode, process.args)
    report = json.loads(output)
    return {key: report[key] for key in [*METRICS, "client_cpu_us_per_write"] if key in report}


@dataclass(frozen=True)
class Run:
    """One measurement on a new cluster."""

    options: argparse.Namespace
    setup: Setup
    duration: int
    directory: Path

    def run_peer(self, commands: list[list[str]], addresses: list[str]) -> Result:
        cpus = self.options.server_cpus
        share = len(cpus) // SERVER_COUNT
        with contextlib.ExitStack() as stack:
            pids = []
            for index, command in enumerate(commands):
                node_cpus = cpus[index * share : (index + 1) * share] if self.setup.is_pinned else cpus
                pids.append(stack.enter_context(start_server(command, node_cpus, self.directory / f"n{index}.log")))
            return run_generator(
                ["taskset", "--cpu-list", format_cpus(self.options.generator_cpus)]
                + [TARGET_DIRECTORY / "release/peer-load", self.setup.system, "--addresses", *addresses]
                + ["--pids", *pids, "--connections", self.setup.parallelism]
                + ["--concurrency", self.setup.concurrency, "--keys", KEY_COUNT, "--payload-bytes", PAYLOAD_BYTES]
                + ["--warmup-seconds", self.options.warm_up, "--duration-seconds", self.duration]
            )

    def run_nats(self) -> Result:
        addresses, cluster_addresses = allocate_addresses()
        routes = [f"nats://{address}" for address in cluster_addresses]
        commands = []
        for index, address in enumerate(addresses):
            config = {
                "server_name": f"n{index}",
                "listen": address,
                "jetstream": {"store_dir": str(self.directory / f"n{index}"), "sync_interval": "always"},
                "cluster": {"name": "benchmark", "listen": cluster_addresses[index], "routes": routes},
            }
            config_path = self.directory / f"n{index}.json"
            config_path.write_text(json.dumps(config, indent=2))
            commands.append([self.options.nats, "--config", str(config_path)])
        return self.run_peer(commands, addresses)

    def run_etcd(self) -> Result:
        addresses, cluster_addresses = allocate_addresses()
        members = ",".join(f"n{index}=http://{address}" for index, address in enumerate(cluster_addresses))
        commands = [
            [self.options.etcd, f"--name=n{index}", f"--data-dir={self.directory}/n{index}"]
            + [f"--{flag}-client-urls=http://{addresses[index]}" for flag in ("listen", "advertise")]
            + [f"--{flag}-peer-urls=http://{cluster_addresses[index]}" for flag in ("listen", "initial-advertise")]
            + [f"--initial-cluster={members}", f"--quota-backend-bytes={8 << 30}", "--log-level=error"]
            for index in range(SERVER_COUNT)
        ]
        return self.run_peer(commands, addresses)

    def run_bucketlog(self) -> Result:
        return run_generator(
            [TARGET_DIRECTORY / "release/bucketlog-bench", "run", "--json", "--dir", self.directory]
            + ["--providers", SERVER_COUNT, "--buckets", KEY_COUNT, "--concurrency", self.setup.concurrency]
            + ["--blob-size", f"{PAYLOAD_BYTES}..{PAYLOAD_BYTES}"]
            + ["--warm-up", f"{self.options.warm_up}s", "--duration", f"{self.duration}s"]
            + ["--server-cpus", format_cpus(self.options.server_cpus)]
            + ["--generator-cpus", format_cpus(self.options.generator_cpus)]
            + ["--provider-setting", f"threads={self.setup.parallelism}"]
            + (["--pin-providers"] if self.setup.is_pinned else [])
        )


RUNNERS: dict[str, Callable[[Run], Result]] = {
    "bucketlog": Run.run_bucketlog,
    "nats": Run.run_nats,
    "etcd": Run.run_etcd,
}


def measure_setup(options: argparse.Namespace, setup: Setup, duration: int) -> Result:
    # The previous run's writeback must not compete with this run.
    os.sync()
    with tempfile.TemporaryDirectory(prefix="bucketlog-peers-", dir=options.dir) as directory:
        result = RUNNERS[setup.system](Run(options, setup, duration, Path(directory)))
    print(f"{setup}:", *(f"{key}={value:.1f}" for key, value in result.items()), flush=True)
    return result


def tune_system(options: argparse.Namespace, system: str) -> Setup:
    """Returns the setup with the highest write rate, or the first candidate if tuning is off."""
    share = len(options.server_cpus) // SERVER_COUNT
    values = {"nats": [12, 3, 6, 24], "etcd": [4, 1, 16], "bucketlog": [share * 3 // 2, share]}[system]
    choices = itertools.product([True, False], dict.fromkeys(values), options.concurrency)
    setups = [Setup(system, *choice) for choice in choices]
    if options.tuning_duration == 0:
        return setups[0]
    return max(setups, key=lambda setup: measure_setup(options, setup, options.tuning_duration)["saved_per_second"])


def print_summary(results: dict[Setup, list[Result]]) -> None:
    print("\nMedian (minimum to maximum):\n")
    print("| Setup |", " | ".join(METRICS.values()), "|\n|---|" + "---|" * len(METRICS))
    medians = {}
    for setup, runs in results.items():
        columns = {key: [run[key] for run in runs] for key in METRICS}
        medians[setup.system] = median = {key: statistics.median(values) for key, values in columns.items()}
        cells = [f"{median[key]:,.0f} ({min(values):,.0f} to {max(values):,.0f})" for key, values in columns.items()]
        print(f"| {setup} |", " | ".join(cells), "|")
    if (own := medians.pop("bucketlog", None)) and medians:
        print()
        for key, select_best in [("saved_per_second", max), ("server_cpu_us_per_write", min)]:
            ratio = own[key] / select_best(peer[key] for peer in medians.values())
            print(f"{METRICS[key]}: Bucketlog / best peer = {ratio:.2f}")


def measure_curve(options: argparse.Namespace, setup: Setup) -> Iterator[str]:
    """Yields one CSV row for each of CURVE_CONCURRENCIES, in the format that ../latency_curve.py plots."""
    for concurrency in CURVE_CONCURRENCIES:
        result = measure_setup(options, replace(setup, concurrency=concurrency), options.duration)
        yield "{},{saved_per_second:.0f},{saved_p50_ms:.1f},{saved_p99_ms:.1f}\n".format(setup.system, **result)


def build_generator(*arguments: str) -> None:
    command = ["cargo", "build", "--release", f"--target-dir={TARGET_DIRECTORY}", *arguments]
    subprocess.run(command, cwd=REPOSITORY, check=True)


def main() -> None:
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if "bucketlog" in options.systems:
        build_generator("--package=bucketlog-bench")
    for system in sorted({"nats", "etcd"}.intersection(options.systems)):
        subprocess.run([getattr(options, system), "--version"], check=True)
        build_generator("--manifest-path=benchmarks/peers/Cargo.toml")
    results: dict[Setup, list[Result]] = {tune_system(options, system): [] for system in options.systems}
    print("Measured runs:", flush=True)
    for _ in range(options.repeats):
        for setup, runs in results.items():
            runs.append(measure_setup(options, setup, options.duration))
    print_summary(results)
    if options.curve:
        rows = [row for setup in results for row in measure_curve(options, setup)]
        options.curve.write_text("".join(["system,writes_per_second,p50_ms,p99_ms\n", *rows]))


if __name__ == "__main__":
    try:
        main()
    except subprocess.CalledProcessError as error:
        sys.exit(str(error))
