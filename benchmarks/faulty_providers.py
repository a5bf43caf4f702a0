#!/usr/bin/env python3
"""Measures the latency of affected and other buckets, in one run for each named case."""

import argparse
import json
import subprocess
import tempfile
from typing import Any

STEADY_SECONDS = 14
STEADY_OPTIONS = f"--warm-up 4s --duration {STEADY_SECONDS - 4}s"


def list_stalls(node: str, offset_ms: int = 0) -> list[str]:
    """Returns the faults that stop `node` for 50 ms of every 100, as a CPU quota of one half does."""
    times_ms = range(offset_ms, offset_ms + STEADY_SECONDS * 1000, 50)
    return [f"{time_ms},{['pause', 'resume'][index % 2]},{node}," for index, time_ms in enumerate(times_ms)]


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
    # Faults that began before the measurement.
    "healthy": ([], STEADY_OPTIONS),
    "dead": (["0,kill,provider-0,"], STEADY_OPTIONS),
    "delay-30": (["0,delay,provider-0,30"], STEADY_OPTIONS),
    "delay-80": (["0,delay,provider-0,80"], STEADY_OPTIONS),
    "delay-300": (["0,delay,provider-0,300"], STEADY_OPTIONS),
    "slow-disk": (["0,delay_sync,provider-0,50"], STEADY_OPTIONS),
    "starved": (list_stalls("provider-0"), STEADY_OPTIONS),
    "four-starved": (
        [row for index in range(4) for row in list_stalls(f"provider-{index}", 25 * index)],
        STEADY_OPTIONS,
    ),
    "starved-leader": (["0,kill,provider-0,", *list_stalls("ledger-0")], "--warm-up 7s --duration 7s"),
    "slow-ledger": (["0,delay,provider-0,80", *(f"0,delay,ledger-{index},100" for index in range(5))], STEADY_OPTIONS),
}


def run_case(arguments: argparse.Namespace, name: str) -> Any:
    rows, options = CASES[name]
    command = [arguments.bench, "run", "--json", "--providers", str(arguments.providers), *options.split()]
    command += ["--generator-threads", str(max(1, arguments.providers // 10))]
    command += ["--buckets", str(arguments.buckets), "--rate", str(arguments.rate), "--read-back-limit", "2000"]
    with tempfile.NamedTemporaryFile("w", suffix=".csv") as schedule:
        schedule.write("\n".join(sorted(rows, key=lambda row: int(row.split(",")[0]))))
        schedule.flush()
        command += ["--faults", schedule.name] if rows else []
        result = subprocess.run(command, capture_output=True, text=True, check=False)
    if not result.stdout:
        raise SystemExit(f"case {name} exited with code {result.returncode}: {result.stderr[-500:]}")
    return json.loads(result.stdout)


def format_report(report: Any) -> str:
    def format_latencies(key: str) -> str:
        latencies = [(report.get(key) or {}).get(f"saved_{name}_ms") or 0 for name in ["p50", "p99", "max"]]
        return "/".join(f"{latency:.{1 if latency < 100 else 0}f}" for latency in latencies)

    return (
        f"other {format_latencies('unaffected')} ms, affected {format_latencies('affected')} ms, "
        f"CPU {report['server_cpu_us_per_write']:.0f} us (ledger {report['ledger_cpu_us_per_write']:.0f}), "
        f"decided {report['ledger_decided_fraction']:.2%}, history {report['ledger_bytes_per_second'] / 1e3:.0f} KB/s, "
        f"RSS {report['provider_rss_bytes'] / 1e9:.2f} GB, creation {report['bucket_creation_seconds']:.1f} s, "
        f"unsaved {report['unsaved_count']}, violations {report['violation_count']}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Latencies are p50/p99/maximum.")
    parser.add_argument("bench", help="path of bucketlog-bench")
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--providers", type=int, default=60)
    parser.add_argument("--buckets", type=int, default=200_000)
    parser.add_argument("--rate", type=int, default=40_000, help="writes per second")
    arguments = parser.parse_args()
    for name in arguments.cases:
        print(f"{name}: {format_report(run_case(arguments, name))}", flush=True)


if __name__ == "__main__":
    main()
