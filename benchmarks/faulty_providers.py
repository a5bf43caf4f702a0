#!/usr/bin/env python3
"""Measures the latency of affected and other buckets among 60 providers, in one run for each named case."""

import argparse
import json
import subprocess
import tempfile
from typing import Any

# Each case's fault schedule and further options. An evacuation starts after the heartbeat timeout of 5 s.
CASES = {
    "none": ([], "--warm-up 2s --duration 5s"),
    "kill": (["3000,kill,provider-0,"], "--warm-up 2s --duration 5s"),
    "pause": (["3000,pause,provider-0,"], "--warm-up 2s --duration 5s"),
    "delay": (["3000,delay,provider-0,500"], "--warm-up 2s --duration 5s"),
    "four": (
        ["2500,kill,provider-0,", "2500,pause,provider-1,", "2500,withhold,provider-2,", "2500,delay,provider-3,500"],
        "--warm-up 2s --duration 5s",
    ),
    "evacuation": (["0,kill,provider-0,"], "--warm-up 5s --duration 7s --repair-delay 5s"),
}


def run_case(arguments: argparse.Namespace, name: str) -> Any:
    rows, options = CASES[name]
    command = [arguments.bench, "run", "--json", "--providers", "60", "--generator-threads", "6", *options.split()]
    command += ["--buckets", str(arguments.buckets), "--rate", str(arguments.rate), "--read-back-limit", "2000"]
    with tempfile.NamedTemporaryFile("w", suffix=".csv") as schedule:
        schedule.write("\n".join(rows))
        schedule.flush()
        command += ["--faults", schedule.name] if rows else []
        result = subprocess.run(command, capture_output=True, text=True, check=False)
    if not result.stdout:
        raise SystemExit(f"case {name} exited with code {result.returncode}: {result.stderr[-500:]}")
    return json.loads(result.stdout)


def format_report(report: Any) -> str:
    def format_latencies(key: str) -> str:
        return "/".join(f"{report[key][f'saved_{name}_ms']:.0f}" for name in ["p50", "p99", "max"])

    return (
        f"other {format_latencies('unaffected')} ms, affected {format_latencies('affected')} ms, "
        f"CPU {report['server_cpu_us_per_write']:.0f} us (ledger {report['ledger_cpu_us_per_write']:.0f}), "
        f"history {report['ledger_bytes_per_second'] / 1e3:.0f} KB/s, "
        f"RSS {report['provider_rss_bytes'] / 1e9:.2f} GB, creation {report['bucket_creation_seconds']:.1f} s, "
        f"unsaved {report['unsaved_count']}, violations {report['violation_count']}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Latencies are p50/p99/maximum.")
    parser.add_argument("bench", help="path of bucketlog-bench")
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--buckets", type=int, default=200_000)
    parser.add_argument("--rate", type=int, default=40_000, help="writes per second")
    arguments = parser.parse_args()
    for name in arguments.cases:
        print(f"{name}: {format_report(run_case(arguments, name))}", flush=True)


if __name__ == "__main__":
    main()
