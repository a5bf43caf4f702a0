#!/usr/bin/env python3
"""Runs bucketlog-bench once for each argument, and prints one line of figures for each.

An argument is a load, followed by comma-separated provider settings and upper-case environment variables:

    benchmarks/compare_variants.py c1 c64 c1024 c1024,min_threads=4 d500 s40000

cN is N closed-loop clients of three providers, and rN the same with 4 to 256 KiB. dN is N new devices per
second on six providers. sN is N writes per second on 60 providers. It needs 24 CPUs.
"""

import json
import os
import subprocess
import sys

THREE_PROVIDERS = "--providers 3 --server-cpus 0-11 --generator-cpus 12-23"
SIX_PROVIDERS = "--providers 6 --server-cpus 0-17 --generator-cpus 18-31"
LOADS = {
    "c": f"{THREE_PROVIDERS} --buckets 100000 --blob-size 4096 --warm-up 1s --duration 3s --concurrency",
    "r": f"{THREE_PROVIDERS} --buckets 20000 --blob-size 4096..262144 --warm-up 1s --duration 3s --concurrency",
    "d": f"{SIX_PROVIDERS} --buckets 20000 --warm-up 7s --duration 4s --sessions",
    "s": "--providers 60 --buckets 200000 --generator-threads 6 --warm-up 3s --duration 5s --rate",
}
FIGURES = ["saved_per_second", "saved_p50_ms", "saved_p99_ms", "server_cpu_us_per_write", "unsaved_count"]


def run_variant(variant: str) -> str:
    """Returns the figures of one run, or its last error message."""
    load, *settings = variant.split(",")
    command = ["target/release/bucketlog-bench", "run", "--json", "--ledger-nodes", "1", *LOADS[load[0]].split()]
    command.append(load[1:])
    environment = dict(os.environ)
    for setting in settings:
        name, value = setting.split("=")
        if name.isupper():
            environment[name] = value
        else:
            command += ["--provider-setting", setting]
    result = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        return f"exit code {result.returncode}: {result.stderr[-200:]}"
    report = json.loads(result.stdout)
    return " ".join(f"{report[name]:.{2 if name.endswith('_ms') else 0}f}" for name in FIGURES)


def main() -> None:
    print("variant, writes/s, p50 ms, p99 ms, CPU µs per write, unsaved")
    for variant in sys.argv[1:]:
        print(variant, run_variant(variant), flush=True)


if __name__ == "__main__":
    main()
