"""Kills all nodes of one operator under load, and prints the results of its buckets and of all buckets.

Usage: operator_failure.py BENCH_EXECUTABLE PROVIDER_COUNT OPERATOR_NODE_COUNT BUCKET_COUNT WRITES_PER_SECOND
"""

import json
import random
import subprocess
import sys
import tempfile
from pathlib import Path

KILL_TIME_MS = 10_000
KEYS = ("saved_count", "unsaved_count", "saved_p50_ms", "saved_p99_ms", "saved_max_ms")


def draw_primaries(generator: random.Random, provider_count: int, node_count: int) -> list[int]:
    """The operator has the first `node_count` providers, and so at most one primary of a bucket."""
    while True:
        primaries = generator.sample(range(provider_count), 3)
        if sum(index < node_count for index in primaries) <= 1:
            return primaries


def main() -> None:
    provider_count, node_count, bucket_count, rate = map(int, sys.argv[2:])
    generator = random.Random(1)
    placements = (
        ";".join(map(str, draw_primaries(generator, provider_count, node_count))) for _ in range(bucket_count)
    )
    files = {
        "placement": ["bucket,providers", *(f"{index},{row}" for index, row in enumerate(placements))],
        "faults": [
            "time_ms,action,target,argument",
            *(f"{KILL_TIME_MS},kill,provider-{index}" for index in range(node_count)),
        ],
    }
    options = (
        f"run --json --providers {provider_count} --buckets {bucket_count} --rate {rate} --warm-up 5s --duration 30s"
    )
    with tempfile.TemporaryDirectory() as directory:
        for name, lines in files.items():
            Path(directory, name).write_text("\n".join(lines))
        file_options = [f"--{name}={directory}/{name}" for name in files]
        report = json.loads(subprocess.check_output([sys.argv[1], *options.split(), *file_options]))
    totals = {key: report[key] for key in (*KEYS, "violation_count", "ledger_decided_fraction")}
    print(json.dumps(totals | {"affected": {key: report["affected"][key] for key in KEYS}}))


if __name__ == "__main__":
    main()
