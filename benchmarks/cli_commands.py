#!/usr/bin/env python3
"""Times a user's commands on a small and a large bucket of a temporary local cluster, and checks their results."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

FILE_BYTES = 4096
FILES_PER_DIRECTORY = 100
SMALL_FILE_COUNT = 10


class Runner:
    """Runs the binary against one cluster, and keeps each labelled command's seconds."""

    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary, self.directory = binary, directory
        self.results: dict[str, list[str]] = defaultdict(list)

    def run_command(self, label: str | None, profile: Path, *arguments: object, stdin: str = "") -> Any:
        """Returns the command's output, parsed as JSON."""
        command = list(map(str, [self.binary, "--json", "--profile", profile, *arguments]))
        environment = {"XDG_DATA_HOME": str(self.directory), "HOME": str(self.directory)}
        start = time.monotonic()
        result = subprocess.run(command, input=stdin, stdout=subprocess.PIPE, env=environment, text=True, check=True)
        if label:
            self.results[label].append(f"{time.monotonic() - start:.2f}")
        return json.loads(result.stdout)


def create_tree(root: Path, file_count: int) -> None:
    for index in range(file_count):
        directory = root / str(index // FILES_PER_DIRECTORY)
        directory.mkdir(parents=True, exist_ok=True)
        (directory / str(index)).write_bytes(os.urandom(FILE_BYTES))
    os.sync()


def measure_bucket(runner: Runner, file_count: int) -> None:
    run, home = runner.run_command, runner.directory / str(file_count)
    owner, recovered, guest, tree, archive = (
        home / name for name in ["owner", "recovered", "guest", "tree", "archive"]
    )
    create_tree(tree, file_count)
    created = run("init", owner, "init")
    run("put of the tree", owner, "put", tree)
    sequence = run("append", owner, "append", "-", stdin='"note"')["sequence"]
    assert run("read", owner, "read", sequence) == "note"
    run("prove", owner, "prove", sequence)
    for command in ["head", "status", "providers", "fund", "audit"]:
        run(command, owner, command)
    run("audit --full", owner, "audit", "--full")

    run("init --recover", recovered, "init", "--recover", stdin=created["recovery_phrase"])
    listing = run("ls on a new device", recovered, "ls")["files"]
    assert sum(item["type"] == "file" for item in listing) == file_count
    (home / "note").write_text('"text"')
    run("put of one file", owner, "put", home / "note")
    assert run("get of one file", recovered, "get", "note", "-") == "text"
    assert len(run("history of one file", recovered, "history", "note")["versions"]) == 1
    run("rm of one file", owner, "rm", "tree/0/1")
    run("second rm", owner, "rm", "tree/0/2")
    run("gc", owner, "gc")
    key = run(None, guest, "key")["key"]
    invitation = run("grant", owner, "grant", key)["invitation"]
    run(None, guest, "join", invitation, "--owner", run(None, owner, "key")["key"])
    assert len(run("ls on a granted device", guest, "ls")["files"]) == len(listing) - 1
    run("revoke", owner, "revoke", key)

    providers = [item["id"] for item in run(None, owner, "providers")["providers"]]
    run("migrate", owner, "migrate", "--to", ",".join(set(providers) - set(created["providers"])))
    root = run("export", owner, "export", archive)["root"]
    assert run("verify of the archive", owner, "verify", archive)["root"] == root
    run("get of the tree from the archive", recovered, "get", "tree", home / "copy", "--archive", archive)
    for name in ["0/1", "0/2"]:
        (tree / name).unlink()
    subprocess.run(["diff", "--recursive", "--brief", tree, home / "copy"], check=True)
    run("import", owner, "import", archive)
    assert run("get of one file after the import", owner, "get", "note", "-") == "text"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/bucketlog"))
    parser.add_argument("--files", type=int, default=100_000, help="the files of 4 KiB in the large bucket")
    options = parser.parse_args()
    if options.files <= SMALL_FILE_COUNT:
        sys.exit(f"--files is {options.files}, but must exceed {SMALL_FILE_COUNT}")
    # /tmp is often in memory, where a sync costs nothing.
    with tempfile.TemporaryDirectory(dir="/var/tmp") as name:
        runner = Runner(options.binary.resolve(), Path(name))
        try:
            runner.run_command(None, runner.directory, "cluster", "up")
            for file_count in [SMALL_FILE_COUNT, options.files]:
                measure_bucket(runner, file_count)
        finally:
            runner.run_command(None, runner.directory, "cluster", "down")
    print(f"| Seconds | {SMALL_FILE_COUNT} files | {options.files:,} files |\n|---|--:|--:|")
    for label, values in runner.results.items():
        print(f"| {label} | {' | '.join(values)} |")


if __name__ == "__main__":
    main()
