#!/usr/bin/env python3
"""Cuts the power of every node under load, and prints how the backlog is served.

    benchmarks/outage_recovery.py --providers 12 -- --rate 16000 --buckets 100000 --zipf 0.8

The arguments after `--` go to `bucketlog-bench run`, which checks every answer.
"""

import argparse
import json
import subprocess
import tempfile
from collections import defaultdict
from pathlib import Path

LEDGER_NODE_COUNT = 3
OUTAGE_START_SECONDS = 4


def write_faults(path: Path, provider_count: int, outage_seconds: int) -> None:
    nodes = [f"provider-{index}" for index in range(provider_count)]
    nodes += [f"ledger-{index}" for index in range(LEDGER_NODE_COUNT)]
    steps = [(OUTAGE_START_SECONDS, "power_loss"), (OUTAGE_START_SECONDS + outage_seconds, "start")]
    path.write_text("\n".join(f"{1000 * time},{action},{node}," for time, action in steps for node in nodes))


def describe_history(path: Path, is_verbose: bool) -> str:
    latencies_by_second: dict[int, list[float]] = defaultdict(list)
    timeout_count = 0
    for line in path.open():
        operation = json.loads(line)
        if operation["op"] == "append" and operation["end_us"] > 0:
            timeout_count += operation["result"] != "ok"
            latency = (operation["end_us"] - operation["start_us"]) / 1e6
            latencies_by_second[operation["end_us"] // 1_000_000].append(latency)
    for second, values in sorted(latencies_by_second.items()) if is_verbose else []:
        values.sort()
        ages = " ".join(f"{values[int(fraction * (len(values) - 1))]:6.2f}" for fraction in (0, 0.1, 0.5, 0.9, 1))
        print(f"second {second:3}: {len(values):6} ended, with min, p10, p50, p90 and max latencies of {ages} s")
    latencies = sorted(latency for values in latencies_by_second.values() for latency in values)
    return f"{timeout_count} unsaved, p99 {latencies[len(latencies) * 99 // 100]:.1f} s, slowest {latencies[-1]:.1f} s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--providers", type=int, default=6)
    parser.add_argument("--outage-seconds", type=int, default=10)
    parser.add_argument("--recovery-seconds", type=int, default=30)
    parser.add_argument("--timeline", action="store_true", help="print the latencies of each second")
    parser.add_argument("--program", default="target/release/bucketlog-bench")
    parser.add_argument("bench_arguments", nargs="*")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        faults, history = Path(directory, "faults.csv"), Path(directory, "history.jsonl")
        write_faults(faults, options.providers, options.outage_seconds)
        duration = f"{OUTAGE_START_SECONDS + options.outage_seconds + options.recovery_seconds}s"
        command = [options.program, "run", "--json", "--providers", str(options.providers), "--duration", duration]
        command += ["--ledger-nodes", str(LEDGER_NODE_COUNT), "--faults", faults, "--history", history]
        command += ["--read-back-limit", "2000", *options.bench_arguments]
        report = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)
        figures = describe_history(history, options.timeline)
    print(
        f"{figures}, {report['retry_count']} retries, {report['ledger_decided_fraction']:.1%} decided by the ledger, "
        f"{report['generator_cpu_us_per_write']:.0f} us of the generator per write, "
        f"violations {report['violations']['counts']}"
    )


if __name__ == "__main__":
    main()
