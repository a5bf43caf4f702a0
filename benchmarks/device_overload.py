#!/usr/bin/env python3
"""Offers a peak of separate devices between two periods of normal load, and prints one line of figures.

    benchmarks/device_overload.py --normal-rate 150 --peak-rate 900 -- --providers 3 --server-cpus 0 --ledger-cpus 1

Rates are new sessions per second. A session is a fresh read and 8 writes about a second apart. The arguments after `--`
go to `bucketlog-bench run`, which checks every answer. The capacity is the highest peak with a normal p99.
"""

import argparse
import json
import random
import subprocess
import tempfile
from collections import defaultdict
from pathlib import Path

BUCKET_COUNT = 20_000
SESSION_LENGTH = 8
# The number of open sessions is steady this long after their rate has changed.
RAMP_SECONDS = 10
NORMAL_P99_SECONDS = 0.25


def write_trace(path: Path, phases: list[tuple[int, int]]) -> None:
    """`phases` has the sessions per second and the seconds of each phase."""
    generator, rows, device, phase_start = random.Random(1), ["time_us,op,bucket,device,size"], 0, 0
    end_time = sum(seconds for _, seconds in phases)
    for rate, seconds in phases:
        start_time = float(phase_start)
        phase_start += seconds
        while (start_time := start_time + generator.expovariate(rate)) < phase_start:
            bucket, device, time = generator.randrange(BUCKET_COUNT), device + 1, start_time
            rows.append(f"{time * 1e6:.0f},read_fresh,{bucket},{device},0")
            for _ in range(SESSION_LENGTH):
                if time < end_time:
                    rows.append(f"{time * 1e6:.0f},append,{bucket},{device},{64 * 64 ** generator.random():.0f}")
                time += generator.uniform(0.5, 1.5)
    path.write_text("\n".join(rows))


def get_percentile(values: list[float], fraction: float) -> float:
    return sorted(values)[int(fraction * len(values))] if values else float("nan")


def describe_history(path: Path, peak_start: int, peak_end: int) -> str:
    """Returns the figures of the writes that end during the steady peak, and the time until later ones are normal."""
    peak_latencies: list[float] = []
    latencies_by_second: dict[int, list[float]] = defaultdict(list)
    for line in path.open():
        operation = json.loads(line)
        if operation["op"] == "append" and operation["end_us"] > 0:
            start_time, end_time = operation["start_us"] / 1e6, operation["end_us"] / 1e6
            latencies_by_second[int(start_time)].append(end_time - start_time)
            if operation["result"] == "ok" and peak_start + RAMP_SECONDS <= end_time < peak_end:
                peak_latencies.append(end_time - start_time)
    slow_ends = [
        second + 1
        for second, values in latencies_by_second.items()
        if get_percentile(values, 0.99) > NORMAL_P99_SECONDS
    ]
    rate = len(peak_latencies) / (peak_end - peak_start - RAMP_SECONDS)
    p50_ms, p99_ms = (1000 * get_percentile(peak_latencies, fraction) for fraction in (0.5, 0.99))
    recovery_seconds = max([peak_end, *slow_ends]) - peak_end
    return f"{rate:.0f} saved/s, p50 {p50_ms:.0f} ms, p99 {p99_ms:.0f} ms, normal after {recovery_seconds} s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--normal-rate", type=int, required=True)
    parser.add_argument("--peak-rate", type=int, required=True)
    parser.add_argument("--peak-seconds", type=int, default=60)
    parser.add_argument("--recovery-seconds", type=int, default=30)
    parser.add_argument("--timeout", default="15s", help="of each operation (default: the SDK's for an append)")
    parser.add_argument("--program", default="target/release/bucketlog-bench")
    parser.add_argument("bench_arguments", nargs="*")
    options = parser.parse_args()
    if options.peak_seconds <= RAMP_SECONDS:
        parser.error(f"--peak-seconds must exceed {RAMP_SECONDS}, but is {options.peak_seconds}")
    phases = [(options.normal_rate, 3), (options.peak_rate, options.peak_seconds)]
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        trace, history = Path(directory, "trace.csv"), Path(directory, "history.jsonl")
        write_trace(trace, [*phases, (options.normal_rate, options.recovery_seconds)])
        command = [options.program, "run", "--json", "--overload", "--real-devices", "--timeout", options.timeout]
        command += ["--trace", trace, "--history", history, "--dir", directory, *options.bench_arguments]
        report = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)
        figures = describe_history(history, 3, 3 + options.peak_seconds)
    print(
        f"{figures}, {report['devices']['connections_per_session']:.1f} connections per session, "
        f"{report['retry_count']} retries, violations {report['violations']['counts']}"
    )


if __name__ == "__main__":
    main()
