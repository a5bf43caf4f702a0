#!/usr/bin/env python3
"""Times `sync`, `put` and `get` of a tree of small files. See README.md in this directory."""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from compare_restic import REPOSITORY, Usage, time_command

FILES_PER_DIRECTORY = 100
# `sync` reads a file again in each pass until its change time is this old.
TIME_RESOLUTION_SECONDS = 3


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--file-count", type=int, default=100_000)
    parser.add_argument("--file-bytes", type=int, default=4096)
    parser.add_argument("--bucketlog", type=Path, default=REPOSITORY / "target/release/bucketlog")
    parser.add_argument("--repeats", type=int, default=3, help="of the passes after the first")
    parser.add_argument("--dir", type=Path, help="the parent of the temporary directory")
    return parser.parse_args()


def run_steps(options: argparse.Namespace, root: Path) -> Iterator[tuple[str, Usage]]:
    first, second, cluster = root / "first", root / "second", root / "cluster"
    for index in range(options.file_count):
        directory = first / str(index // FILES_PER_DIRECTORY)
        directory.mkdir(parents=True, exist_ok=True)
        (directory / f"note-{index}.md").write_bytes(os.urandom(options.file_bytes))
    os.sync()

    def build_command(profile: str, *arguments: object) -> list[str]:
        prefix = [options.bucketlog, "--network", cluster / "network.json", "--profile", root / profile, "--json"]
        return [str(part) for part in [*prefix, *arguments]]

    try:
        subprocess.check_output(build_command("a", "cluster", "up", "--dir", cluster))
        phrase = json.loads(subprocess.check_output(build_command("a", "init")))["recovery_phrase"]
        subprocess.check_output(build_command("b", "init", "--recover"), input=phrase, text=True)
        sync_first, sync_second = build_command("a", "sync", first, "tree"), build_command("b", "sync", second, "tree")
        yield "first sync, upload", time_command(sync_first)
        yield "first sync, download", time_command(sync_second)
        time.sleep(TIME_RESOLUTION_SECONDS)
        time_command(sync_first)
        yield "second sync", time_command(sync_second)
        for _ in range(options.repeats):
            yield "sync, no change", time_command(sync_first)
            (first / "0/note-0.md").write_bytes(os.urandom(options.file_bytes))
            yield "sync, one upload", time_command(sync_first)
            yield "sync, one download", time_command(sync_second)
        subprocess.run(["diff", "--recursive", "--brief", first, second], check=True)
        yield "put, no change", time_command(build_command("a", "put", first, "tree"))
        yield "get", time_command(build_command("b", "get", "tree", root / "copy"))
    finally:
        subprocess.run(build_command("a", "cluster", "down", "--dir", cluster), stdout=subprocess.DEVNULL)


def main() -> None:
    options = parse_options()
    results: dict[str, list[Usage]] = defaultdict(list)
    with tempfile.TemporaryDirectory(dir=options.dir) as root:
        for step, usage in run_steps(options, Path(root).resolve()):
            results[step].append(usage)
    print("| Step | Seconds, median | Client CPU, s | Client memory, MiB |\n|---|---|---|---|")
    for step, usages in results.items():
        wall_seconds = statistics.median(usage.wall_seconds for usage in usages)
        cpu_seconds = statistics.median(usage.cpu_seconds for usage in usages)
        print(f"| {step} | {wall_seconds:.2f} | {cpu_seconds:.2f} | {max(usage.rss_mib for usage in usages):.0f} |")


if __name__ == "__main__":
    main()
