#!/usr/bin/env python3
"""Measures latency against load on one cluster of 3 million buckets, and plots it or the curves of peers/compare.py."""

import argparse
import csv
import html
import itertools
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
TICK_RATE = 10_000
COLORS = ["#1f77b4", "#d62728", "#2ca02c", "#7f7f7f"]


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
    for popularity, rate, start, end in sorted(iterate_steps()):
        latencies = sorted(value for second in range(start + 1, end) for value in latencies_by_second.get(second, []))
        if latencies:
            print(
                f"{popularity},{rate},{latencies[len(latencies) // 2]:.0f},{latencies[len(latencies) * 99 // 100]:.0f}"
            )


def print_plot() -> None:
    """Reads CSV with a series name, writes per second, p50 and p99 from stdin, and prints the latencies as SVG."""
    series: dict[str, list[list[float]]] = {}
    for name, *values in list(csv.reader(sys.stdin))[1:]:
        series.setdefault(name, []).append([float(value) for value in values])
    tick_count = math.ceil(max(row[0] for rows in series.values() for row in rows) / TICK_RATE)
    print('<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 640 380" font-family="sans-serif" font-size="13">')
    print('<rect width="640" height="380" fill="white"/>')
    print('<text x="345" y="372" text-anchor="middle">Writes/s. Solid lines are p99, and dashed lines are p50.</text>')
    for exponent in range(5):
        y = 330 - 75 * exponent
        print(f'<path d="M90 {y}H600" stroke="#ddd"/>')
        print(f'<text x="84" y="{y + 4}" text-anchor="end">{10**exponent:,} ms</text>')
    for index in range(tick_count + 1):
        print(f'<text x="{90 + 510 * index // tick_count}" y="350" text-anchor="middle">{index * TICK_RATE:,}</text>')

    def format_point(rate: float, latency_ms: float) -> str:
        y = 330 - 75 * math.log10(min(max(latency_ms, 1), 1e4))
        return f"{90 + 510 * rate / (tick_count * TICK_RATE):.0f},{y:.0f}"

    for index, ((name, rows), color) in enumerate(zip(series.items(), itertools.cycle(COLORS))):
        for column, dashes in ((1, "5 4"), (2, "none")):
            points = " ".join(format_point(row[0], row[column]) for row in rows)
            print(f'<polyline points="{points}" fill="none" stroke="{color}" stroke-width="2"', end=" ")
            print(f'stroke-dasharray="{dashes}"/>')
        print(f'<text x="{90 + 130 * index}" y="20" fill="{color}">{html.escape(name)}</text>')
    print("</svg>")


def main() -> None:
    commands = {"trace": print_trace, "summarize": print_summary, "plot": print_plot}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=commands)
    commands[parser.parse_args().command]()


if __name__ == "__main__":
    main()
