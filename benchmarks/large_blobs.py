#!/usr/bin/env python3
"""Compares three times the saved payload rate of 4 to 256 KiB blobs with the disk's bandwidth.

Usage: benchmarks/large_blobs.py [--bench PATH] [--dir DIRECTORY] [--gigabytes N] [OPTION for `bucketlog-bench run`...]
"""

import argparse
import json
import mmap
import os
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

CHUNK_BYTES = 8 << 20
WRITER_COUNTS = (1, 6)


def write_file(path: str, byte_count: int) -> None:
    """Writes random bytes with direct I/O, and syncs each chunk as a provider syncs each batch."""
    with mmap.mmap(-1, CHUNK_BYTES) as chunk:
        chunk.write(os.urandom(CHUNK_BYTES))
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
        for _ in range(byte_count // CHUNK_BYTES):
            os.write(descriptor, chunk)
            os.fdatasync(descriptor)
        os.close(descriptor)


def measure_disk(parent_directory: str, byte_count: int, writer_count: int) -> float:
    """Returns the bytes per second of `writer_count` parallel writers."""
    with tempfile.TemporaryDirectory(dir=parent_directory) as directory, ThreadPoolExecutor(writer_count) as pool:
        paths = [os.path.join(directory, str(index)) for index in range(writer_count)]
        start = time.monotonic()
        list(pool.map(write_file, paths, [byte_count // writer_count] * writer_count))
        return sum(map(os.path.getsize, paths)) / (time.monotonic() - start)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--bench", default="target/release/bucketlog-bench")
    parser.add_argument("--dir", default="target")
    parser.add_argument("--gigabytes", type=int, default=12, help="the bytes that each measurement writes")
    options, bench_options = parser.parse_known_args()
    byte_count = options.gigabytes * 10**9

    disk_rate = max(measure_disk(options.dir, byte_count, count) for count in WRITER_COUNTS)
    command = [options.bench, "run", "--blob-size", "4096..262144", "--warm-up", "1s", "--duration", "30s", "--json"]
    command += ["--read-back-limit", "50", "--dir", options.dir, "--max-disk", str(byte_count)]
    command += bench_options or ["--providers", "6", "--buckets", "10000", "--concurrency", "1024"]
    report = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)
    replicated_rate = 3 * report["payload_bytes_per_second"]
    for key in ("saved_per_second", "saved_p99_ms", "server_cpu_us_per_write", "generator_cpu_us_per_write"):
        print(f"{key}: {report[key]:.0f}")
    print(f"disk: {disk_rate / 1e6:.0f} MB/s; 3 x payload: {replicated_rate / 1e6:.0f} MB/s")
    print(f"share of the disk: {100 * replicated_rate / disk_rate:.1f}%")


if __name__ == "__main__":
    main()
