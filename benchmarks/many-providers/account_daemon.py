"""Runs `account run` through three shortened terms under a checked load, and exits 1 if a bucket's term ever ended.

A provider dies for good in the first term, the ledger stops during a renewal in the second, and the daemon is killed
during a renewal in the third. `bucketlog` and `bucketlog-bench` must be on the PATH.

Usage: account_daemon.py DIRECTORY PROVIDER_COUNT LEDGER_NODE_COUNT BUCKET_COUNT TERM_SECONDS
"""

import json
import os
import shutil
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

TERM_COUNT = 3
WRITES_PER_SECOND = 30
ACCOUNT = ("account", "--key-file", "company.key")
DEAD_PROVIDER = "provider-0"
LEDGER_SETTINGS = 'history_retention = "1m"\n[admission]\nsource_cpu_percent = 0\n'
REPORT_KEYS = ("saved_count", "unsaved_count", "saved_p99_ms", "saved_max_ms", "violation_count")


def run_command(*arguments: str) -> Any:
    return json.loads(subprocess.check_output(["bucketlog", "--json", *arguments]) or "{}")


def control_cluster(*arguments: str) -> None:
    subprocess.run(["bucketlog", "cluster", "--dir", "cluster", *arguments], check=True, stdout=subprocess.DEVNULL)


def start_cluster(provider_count: int, ledger_node_count: int, term_seconds: int) -> Any:
    """Creates a cluster, and resets it with the shortened term in its genesis file. Returns its nodes."""
    control_cluster("up", f"--providers={provider_count}", f"--ledger-nodes={ledger_node_count}", "--relays=0")
    control_cluster("down")
    genesis_file = Path("cluster/network.json")
    genesis = json.loads(genesis_file.read_text())
    genesis["market"] |= {"initial_term_ms": 1000 * term_seconds, "repair_delay_ms": 50 * term_seconds}
    genesis_file.write_text(json.dumps(genesis))
    for directory in Path("cluster/nodes").iterdir():
        shutil.rmtree(directory / "data")
    for config_file in Path("cluster/nodes").glob("*/ledger.toml"):
        config_file.write_text(config_file.read_text() + LEDGER_SETTINGS)
    control_cluster("up")
    os.environ["BUCKETLOG_NETWORK"] = str(genesis_file)
    return json.loads(Path("cluster/cluster.json").read_text())


class Daemon:
    def __init__(self, term_seconds: int) -> None:
        # One percent of the buckets move in each term.
        options = (
            f"run --listen 127.0.0.1:0 --daily-budget 100000000 --daily-move-percent {86_400 // term_seconds} "
            f"--term {term_seconds}s --interval {term_seconds // 10}s --audit-period {30 * term_seconds}s"
        )
        self.command = ["bucketlog", "--json", *ACCOUNT, *options.split()]
        self.start_process()

    def start_process(self) -> None:
        self.process = subprocess.Popen(self.command, stdout=subprocess.PIPE)
        assert self.process.stdout
        self.url = json.loads(self.process.stdout.readline())["url"]

    def kill_process(self) -> None:
        print_event(f"killing the daemon: {self.describe_state()}")
        self.process.kill()
        self.process.wait()

    def read_metrics(self) -> dict[str, int]:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        lines = opener.open(f"{self.url}/metrics").read().decode().splitlines()
        rows = (line.removeprefix("bucketlog_account_").split() for line in lines if line.startswith("bucketlog_"))
        return {name.removesuffix("_total"): round(float(value)) for name, value in rows}

    def describe_state(self) -> str:
        peak_kib = int(Path(f"/proc/{self.process.pid}/status").read_text().split("VmHWM:")[1].split()[0])
        return json.dumps({key: value for key, value in self.read_metrics().items() if value} | {"MiB": peak_kib >> 10})

    def wait_for_renewal(self) -> None:
        renewal_count = self.read_metrics()["renewals"]
        while self.read_metrics()["renewals"] == renewal_count:
            time.sleep(0.1)


def print_event(text: str) -> None:
    print(time.strftime("%H:%M:%S"), text, flush=True)


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def measure_min_remaining_term(load: subprocess.Popen[bytes], term_seconds: int) -> float:
    """Returns a lower bound on the seconds that any bucket had left while `load` ran."""
    horizon_seconds = term_seconds // 6
    min_seconds, paid_until = float(horizon_seconds), time.time() + horizon_seconds
    while load.poll() is None:
        start_time = time.time()
        try:
            buckets = run_command(*ACCOUNT, "buckets", "--no-usage", f"--expiring-within={horizon_seconds}s")["buckets"]
        except subprocess.CalledProcessError:
            time.sleep(1)
            continue
        # The previous listing has shown that every bucket was paid until `paid_until`.
        min_seconds = min(min_seconds, paid_until - time.time())
        paid_until = min((bucket["paid_until_ms"] / 1000 for bucket in buckets), default=start_time + horizon_seconds)
        if buckets:
            print_event(f"{len(buckets)} buckets expire soon, the first in {paid_until - time.time():.0f} s")
        sleep_until(start_time + term_seconds / 10)
    return min(min_seconds, paid_until - time.time())


def inject_faults(nodes: list[dict[str, str]], daemon: Daemon, term_seconds: int) -> None:
    """Starts the load, and ends it with the list of the faults."""
    start_time = int(time.time()) + 2
    Path("start").write_text(str(start_time))

    def get_elapsed_ms() -> int:
        return int(1000 * (time.time() - start_time))

    sleep_until(start_time + term_seconds / 4)
    print_event(f"stopping {DEAD_PROVIDER}: {daemon.describe_state()}")
    rows = [f"{get_elapsed_ms()},,kill,{node['address']}" for node in nodes if node["name"] == DEAD_PROVIDER]
    control_cluster("stop", DEAD_PROVIDER)

    sleep_until(start_time + term_seconds)
    daemon.wait_for_renewal()
    print_event(f"stopping the ledger: {daemon.describe_state()}")
    ledger_nodes, outage_start_ms = [node for node in nodes if node["role"] == "ledger"], get_elapsed_ms()
    for node in ledger_nodes:
        control_cluster("stop", node["name"])
    time.sleep(term_seconds / 20)
    for node in ledger_nodes:
        control_cluster("start", node["name"])
    rows += [f"{outage_start_ms},{get_elapsed_ms()},kill,{node['address']}" for node in ledger_nodes]
    print_event("the ledger has restarted")

    sleep_until(start_time + 2 * term_seconds)
    daemon.wait_for_renewal()
    daemon.kill_process()
    daemon.start_process()
    Path("faults.csv").write_text("\n".join(["start_ms,end_ms,action,address", *rows]))


def main() -> int:
    provider_count, ledger_node_count, bucket_count, term_seconds = map(int, sys.argv[2:])
    Path(sys.argv[1]).mkdir()
    os.chdir(sys.argv[1])
    with ThreadPoolExecutor() as executor, ExitStack() as stack:
        stack.callback(control_cluster, "down")
        nodes = start_cluster(provider_count, ledger_node_count, term_seconds)
        run_command(*ACCOUNT)
        options = (
            f"run --json --manager-key company.key --buckets {bucket_count} --rate {WRITES_PER_SECOND} --blob-size 64 "
            f"--duration {TERM_COUNT * term_seconds}s --keyless-fraction 1 --start-file start --read-back-limit 20000 "
            "--external-faults faults.csv"
        )
        with Path("load.log").open("w") as log_file:
            load = subprocess.Popen(["bucketlog-bench", *options.split()], stdout=subprocess.PIPE, stderr=log_file)
        stack.callback(load.kill)
        print_event("creating the buckets")
        while "prepared" not in Path("load.log").read_text():
            if load.poll() is not None:
                sys.exit(Path("load.log").read_text())
            time.sleep(1)
        print_event("starting the daemon and the load")
        daemon = Daemon(term_seconds)
        stack.callback(daemon.kill_process)
        min_remaining_seconds = executor.submit(measure_min_remaining_term, load, term_seconds)
        inject_faults(nodes, daemon, term_seconds)
        report = json.loads(load.communicate()[0])
        dead_id = next(node["id"] for node in nodes if node["name"] == DEAD_PROVIDER)
        summary = {key: report[key] for key in REPORT_KEYS} | {
            "min_remaining_seconds": round(min_remaining_seconds.result()),
            "unrepaired_count": run_command(*ACCOUNT, "buckets", "--no-usage", "--provider", dead_id)["bucket_count"],
            "payments": run_command(*ACCOUNT, "statement")["totals"],
        }
        print(json.dumps(summary))
        return int(summary["min_remaining_seconds"] <= 0 or load.returncode != 0)


if __name__ == "__main__":
    sys.exit(main())
