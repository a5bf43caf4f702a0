#!/usr/bin/env python3
"""Measures latency against load on one cluster of 3 million buckets. See docs/performance.md for the commands."""

import argparse
import csv
import json
import math
import random
import sys
from collections.abc import Iterator

BUCKET_COUNT = 3_000_000
ZIPF_EXPONENT = 0.99
# Popularity, writes per second and seconds. The first second of each step is not measured.
# The first step starts on a cold cluster, right after the buckets are created.
STEPS = [("uniform", 40_000, 16), ("zipf", 40_000, 11), ("uniform", 10_000, 4), ("uniform", 20_000, 4)]
STEPS += [("uniform", 30_000, 4), ("uniform", 50_000, 7), ("uniform", 55_000, 7), ("uniform", 60_000, 7)]
GAP_SECONDS = 1


def iterate_steps() -> Iterator[tuple[str, int, int, int]]:
    """Yields each step's popularity, rate, start and end in seconds."""
    start = 0
    for popularity, rate, seconds in STEPS:
        yield popularity, rate, start, start + seconds
        start += seconds + GAP_SECONDS


def print_trace() -> None:
    """Prints Poisson arrivals with log-uniform sizes of 64 to 4,096 bytes."""
    generator = random.Random(1)
    for popularity, rate, start, end in iterate_steps():
        weights = [rank**-ZIPF_EXPONENT for rank in range(1, BUCKET_COUNT + 1)] if popularity == "zipf" else None
        buckets = generator.choices(range(BUCKET_COUNT), weights, k=rate * (end - start))
        for seconds, bucket in zip(sorted(generator.uniform(start, end) for _ in buckets), buckets, strict=True):
            print(f"{int(seconds * 1e6)},append,{bucket},{generator.randrange(2)},{int(64 * 64 ** generator.random())}")


def print_summary() -> None:
    """Reads a history from stdin, and prints each step's percentiles as CSV. An unsaved write has infinite latency."""
    latencies_by_second: dict[int, list[float]] = {}
    for row in map(json.loads, sys.stdin):
        latency_ms = (row["end_us"] - row["start_us"]) / 1000 if row["result"] == "ok" else math.inf
        latencies_by_second.setdefault(row["start_us"] // 10**6, []).append(latency_ms)
    print("popularity,writes_per_second,p50_ms,p99_ms")
    for popularity, rate, start, end in iterate_steps():
        latencies = sorted(value for second in range(start + 1, end) for value in latencies_by_second.get(second, []))
        if latencies:
            print(
                f"{popularity},{rate},{latencies[len(latencies) // 2]:.0f},{latencies[len(latencies) * 99 // 100]:.0f}"
            )


def print_plot() -> None:
    """Reads a summary from stdin, and prints its uniform steps as SVG, with a logarithmic axis of 1 ms to 100 s."""
    rows = [row for row in csv.DictReader(sys.stdin) if row["popularity"] == "uniform"]
    rows.sort(key=lambda row: int(row["writes_per_second"]))
    print('<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 640 380" font-family="sans-serif" font-size="13">')
    print('<rect width="640" height="380" fill="white"/><text x="290" y="372">Offered writes/s</text>')
    for exponent in range(6):
        y = 330 - 60 * exponent
        print(
            f'<path d="M90 {y}H600" stroke="#ddd"/>'
            f'<text x="84" y="{y + 4}" text-anchor="end">{10**exponent:,} ms</text>'
        )
    x_values = [40 + int(row["writes_per_second"]) * 9 // 1000 for row in rows]
    for x, row in zip(x_values, rows, strict=True):
        print(f'<text x="{x}" y="350" text-anchor="middle">{int(row["writes_per_second"]):,}</text>')
    for name, color in (("p50", "#1f77b4"), ("p99", "#d62728")):
        y_values = [round(330 - 60 * math.log10(min(max(float(row[f"{name}_ms"]), 1), 1e5))) for row in rows]
        points = " ".join(f"{x},{y}" for x, y in zip(x_values, y_values, strict=True))
        print(f'<polyline points="{points}" fill="none" stroke="{color}" stroke-width="2"/>')
        print(f'<text x="{x_values[-1] + 8}" y="{y_values[-1] + 4}" fill="{color}">{name}</text>')
    print("</svg>")


def main() -> None:
    commands = {"trace": print_trace, "summarize": print_summary, "plot": print_plot}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=commands)
    commands[parser.parse_args().command]()


if __name__ == "__main__":
    main()
