#!/usr/bin/env python3
"""Compares three times the saved payload rate of 4 to 256 KiB blobs with the disk's bandwidth.

The disk is probed with the fastest of several write patterns, none of which syncs before its end. Probe and cluster
then alternate and write the same number of bytes. The share is taken against the fastest probe of all rounds.

Usage: benchmarks/large_blobs.py [--bench PATH] [--dir DIRECTORY] [--gigabytes N] [OPTION for `bucketlog-bench run`...]
"""

import argparse
import json
import mmap
import os
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple


class Pattern(NamedTuple):
    writer_count: int
    chunk_bytes: int


PATTERNS = [Pattern(writer_count, chunk_bytes) for writer_count in (1, 6, 24) for chunk_bytes in (1 << 20, 8 << 20)]
HUGE_PAGE_BYTES = 2 << 20
# A file system that discards deleted blocks keeps the disk busy for a while.
SETTLE_SECONDS = 3


def write_file(path: str, chunk: memoryview, byte_count: int) -> None:
    """Writes `chunk` repeatedly to a new, preallocated file with direct I/O, and syncs once."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    os.posix_fallocate(descriptor, 0, byte_count)
    for _ in range(byte_count // len(chunk)):
        if os.write(descriptor, chunk) != len(chunk):
            raise OSError(f"short write to {path}: the disk is probably full")
    os.fdatasync(descriptor)
    os.close(descriptor)


def wait_for_idle_disk() -> None:
    os.sync()
    time.sleep(SETTLE_SECONDS)


def measure_disk(parent_directory: str, byte_count: int, pattern: Pattern) -> float:
    """Returns the bytes per second that `pattern` writes."""
    # A provider's buffers are in huge pages. Small pages would split each write into many more requests.
    memory = mmap.mmap(-1, pattern.chunk_bytes + HUGE_PAGE_BYTES, flags=mmap.MAP_PRIVATE)
    memory.madvise(mmap.MADV_HUGEPAGE)
    memory.write(os.urandom(len(memory)))
    chunk = memoryview(memory)[HUGE_PAGE_BYTES:]
    file_bytes = byte_count // pattern.writer_count // pattern.chunk_bytes * pattern.chunk_bytes
    wait_for_idle_disk()
    with (
        tempfile.TemporaryDirectory(dir=parent_directory) as directory,
        ThreadPoolExecutor(pattern.writer_count) as pool,
    ):
        paths = [os.path.join(directory, str(index)) for index in range(pattern.writer_count)]
        start = time.monotonic()
        list(pool.map(lambda path: write_file(path, chunk, file_bytes), paths))
        return file_bytes * pattern.writer_count / (time.monotonic() - start)


def measure_cluster(bench: str, directory: str, byte_count: int, bench_options: list[str]) -> float:
    """Returns three times the saved payload bytes per second of a run that ends at `byte_count` on disk."""
    command = [bench, "run", "--blob-size", "4096..262144", "--warm-up", "1s", "--duration", "10m", "--json"]
    command += ["--read-back-limit", "50", "--dir", directory, "--max-disk", str(byte_count)]
    command += bench_options or ["--providers", "6", "--buckets", "10000", "--concurrency", "1024"]
    wait_for_idle_disk()
    report = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)
    keys = ("measured_seconds", "saved_per_second", "saved_p99_ms", "server_cpu_us_per_write")
    print(", ".join(f"{key} {report[key]:.0f}" for key in keys))
    return 3 * float(report["payload_bytes_per_second"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--bench", default="target/release/bucketlog-bench")
    parser.add_argument("--dir", default="target")
    parser.add_argument("--gigabytes", type=int, default=40, help="the bytes that each measurement writes")
    parser.add_argument("--rounds", type=int, default=3)
    options, bench_options = parser.parse_known_args()
    if options.gigabytes < 2 or options.rounds < 1:
        parser.error("--gigabytes must be at least 2, and --rounds at least 1")
    byte_count = options.gigabytes * 10**9

    trial_rates = {pattern: measure_disk(options.dir, byte_count // 8, pattern) for pattern in PATTERNS}
    print(
        "trials, MB/s:",
        ", ".join(f"{p.writer_count} x {p.chunk_bytes >> 20} MiB {r / 1e6:.0f}" for p, r in trial_rates.items()),
    )
    pattern = max(PATTERNS, key=trial_rates.__getitem__)
    disk_rates, cluster_rates = [], []
    for _ in range(options.rounds):
        disk_rates.append(measure_disk(options.dir, byte_count, pattern))
        cluster_rates.append(measure_cluster(options.bench, options.dir, byte_count, bench_options))
        print(f"disk: {disk_rates[-1] / 1e6:.0f} MB/s; 3 x payload: {cluster_rates[-1] / 1e6:.0f} MB/s", flush=True)
    lowest, median, highest = (
        100 * select(cluster_rates) / max(disk_rates) for select in (min, statistics.median, max)
    )
    print(f"share of the disk: {median:.1f}% ({lowest:.1f}% to {highest:.1f}%)")
    if highest > 100:
        sys.exit(
            "the cluster was faster than every probe, so the disk's bandwidth is unknown: repeat on an idle machine"
        )


if __name__ == "__main__":
    main()
