#!/usr/bin/env python3
"""Runs bucketlog-bench once for each argument, and prints one line of figures for each.

An argument is a load, followed by comma-separated provider settings, options of bucketlog-bench and upper-case
environment variables:

    benchmarks/compare_variants.py c1 c64 c1024 c1024,min_threads=4 d500 s40000,--read-fraction=0.28

cN is N closed-loop clients of three providers, and rN the same with 4 to 256 KiB. dN is N new devices per
second on six providers. sN is N writes per second on 60 providers, and bN on one bucket. It needs 32 CPUs.

The last columns are from one provider, during the second-to-last second.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from pathlib import Path

THREE_PROVIDERS = "--providers 3 --server-cpus 0-11 --generator-cpus 12-23"
SIX_PROVIDERS = "--providers 6 --server-cpus 0-17 --generator-cpus 18-31"
LOADS = {
    "c": f"{THREE_PROVIDERS} --buckets 100000 --blob-size 4096 --warm-up 1s --duration 3s --concurrency",
    "r": f"{THREE_PROVIDERS} --buckets 20000 --blob-size 4096..262144 --warm-up 1s --duration 3s --concurrency",
    "b": f"{THREE_PROVIDERS} --buckets 1 --generator-threads 6 --warm-up 2s --duration 4s --rate",
    "d": f"{SIX_PROVIDERS} --buckets 20000 --warm-up 7s --duration 4s --sessions",
    "s": "--providers 60 --buckets 200000 --generator-threads 6 --warm-up 3s --duration 5s --rate",
}
SAMPLE_COUNTS = {"c": 3, "r": 3, "b": 5, "d": 10, "s": 7}
FIGURES = [
    "saved_per_second",
    "saved_p50_ms",
    "saved_p99_ms",
    "read_p99_ms",
    "server_cpu_us_per_write",
    "unsaved_count",
]
COUNTERS = ["steps_total", "signed_batches_total", "journal_syncs_total"]


def read_metrics(directory: str) -> dict[str, float]:
    """Returns the metrics of the first provider under `directory`, and the time."""
    address = tomllib.loads(min(Path(directory).glob("*/nodes/*/provider.toml")).read_text())["http_address"]
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}/metrics") as response:
        rows = [line.split() for line in response.read().decode().splitlines() if line.startswith("bucketlog_")]
    return {row[0].removeprefix("bucketlog_"): float(row[-1]) for row in rows} | {"time": time.monotonic()}


def run_variant(variant: str) -> str:
    """Returns the figures of one run, or its last message."""
    load, *settings = variant.split(",")
    command = ["target/release/bucketlog-bench", "run", "--json", "--ledger-nodes", "1", "--read-back-limit", "2000"]
    command += [*LOADS[load[0]].split(), load[1:]]
    environment = dict(os.environ)
    for setting in settings:
        name, value = setting.split("=")
        if name.isupper():
            environment[name] = value
        elif name.startswith("--"):
            command.append(setting)
        else:
            command += ["--provider-setting", setting]
    samples: list[dict[str, float]] = []
    message = ""
    with (
        tempfile.TemporaryDirectory(dir=environment.get("TMPDIR", "/var/tmp")) as directory,
        tempfile.TemporaryFile() as output,
    ):
        command += ["--dir", directory]
        with subprocess.Popen(command, env=environment, stdout=output, stderr=subprocess.PIPE, text=True) as process:
            for message in process.stderr or []:
                if "saved/s" in message and len(samples) < SAMPLE_COUNTS[load[0]]:
                    samples.append(read_metrics(directory))
        if process.returncode != 0:
            return f"exit code {process.returncode}: {message}"
        output.seek(0)
        report = json.load(output)
    first, last = samples[-2:]
    rates = [(last[name] - first[name]) / (last["time"] - first["time"]) for name in COUNTERS]
    figures = [f"{report[name]:.{2 if name.endswith('_ms') else 0}f}" for name in FIGURES]
    return " ".join([*figures, "|", *(f"{value:.0f}" for value in [*rates, last.get("workers", 0)])])


def main() -> None:
    print("writes/s, p50 ms, p99 ms, reads' p99, CPU µs per write, unsaved | steps/s, signatures/s, syncs/s, workers")
    for variant in sys.argv[1:]:
        print(variant, run_variant(variant), flush=True)


if __name__ == "__main__":
    main()
