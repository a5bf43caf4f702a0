#!/usr/bin/env python3
"""Times storing and restoring files with Bucketlog and with restic. See README.md in this directory."""

import argparse
import contextlib
import json
import os
import shutil
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

MIB = 1 << 20
REPOSITORY = Path(__file__).resolve().parents[2]


@dataclass(frozen=True)
class Usage:
    """The cost of one client command."""

    wall_seconds: float
    cpu_seconds: float
    rss_mib: float


# The key is (input, step, system).
Results = dict[tuple[str, str, str], list[Usage]]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tree", type=Path, help="a directory tree to store, such as ~/.cargo/registry/src")
    parser.add_argument("--file-mib", type=int, default=4096, help="the size of a random file to store; 0 skips it")
    parser.add_argument("--bucketlog", type=Path, default=REPOSITORY / "target/release/bucketlog")
    parser.add_argument("--restic", default="restic")
    parser.add_argument("--rclone", default="rclone", help="runs restic's REST server")
    parser.add_argument("--systems", nargs="+", choices=["bucketlog", "restic"], default=["bucketlog", "restic"])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--skip-migration", action="store_true", help="skip the migration and the dead provider")
    parser.add_argument("--dir", type=Path, help="the parent of the temporary directory")
    return parser.parse_args()


def time_command(command: Sequence[object], environment: dict[str, str] | None = None) -> Usage:
    start = time.monotonic()
    arguments = [str(part) for part in command]
    with subprocess.Popen(arguments, stdout=subprocess.DEVNULL, env=os.environ | (environment or {})) as process:
        _, status, usage = os.wait4(process.pid, 0)
        process.returncode = os.waitstatus_to_exitcode(status)
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, arguments)
    return Usage(time.monotonic() - start, usage.ru_utime + usage.ru_stime, usage.ru_maxrss / 1024)


def describe_attributes(root: Path) -> list[bytes]:
    """Returns the type, mode, modification time and link target of each path."""
    listing = subprocess.check_output(["find", root, "-printf", r"%P %y %m %T@ %l\0"])
    return sorted(listing.split(b"\0"))


def check_and_remove_copy(source: Path, copy: Path) -> None:
    subprocess.run(["diff", "--recursive", "--brief", "--no-dereference", source, copy], check=True)
    if describe_attributes(source) != describe_attributes(copy):
        sys.exit(f"the attributes of {copy} differ from those of {source}")
    shutil.rmtree(copy) if copy.is_dir() else copy.unlink()


def run_bucketlog(options: argparse.Namespace, source: Path, directory: Path) -> Iterator[tuple[str, Usage]]:
    cluster, copy = directory / "cluster", directory / "copy"

    def build_command(profile: str, *arguments: object) -> list[str]:
        prefix = [options.bucketlog, "--network", cluster / "network.json", "--profile", directory / profile, "--json"]
        return [str(part) for part in [*prefix, *arguments]]

    def get_json(profile: str, *arguments: object, stdin: str = "") -> Any:
        return json.loads(subprocess.check_output(build_command(profile, *arguments), input=stdin, text=True))

    try:
        nodes = get_json("owner", "cluster", "up", "--dir", cluster)["nodes"]
        created = get_json("owner", "init")
        yield "store", time_command(build_command("owner", "put", source, "data"))
        yield "store unchanged", time_command(build_command("owner", "put", source, "data"))
        for profile in ["lister", "restorer"]:
            get_json(profile, "init", "--recover", stdin=created["recovery_phrase"])
        yield "list", time_command(build_command("lister", "ls"))
        yield "restore", time_command(build_command("restorer", "get", "data", copy))
        check_and_remove_copy(source, copy)
        if options.skip_migration:
            return

        # One original primary stays and is then killed, so the restore reads only migrated copies.
        providers = {node["id"]: node for node in nodes if node["role"] == "provider"}
        kept = created["providers"][0]
        target = [kept, *[provider for provider in providers if provider not in created["providers"]][:2]]
        yield "migrate", time_command(build_command("owner", "migrate", "--to", ",".join(target)))
        os.kill(providers[kept]["pid"], 9)
        get_json("recovered", "init", "--recover", stdin=created["recovery_phrase"])
        yield "restore, migrated, 1 dead", time_command(build_command("recovered", "get", "data", copy))
        check_and_remove_copy(source, copy)
    finally:
        subprocess.run(build_command("owner", "cluster", "down", "--dir", cluster), stdout=subprocess.DEVNULL)


@contextlib.contextmanager
def serve_restic(options: argparse.Namespace, directory: Path) -> Iterator[str]:
    """Runs a REST server on a free loopback port, and yields its repository URL."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    command = [options.rclone, "serve", "restic", "--config", "", "--quiet", "--addr", f"127.0.0.1:{port}", directory]
    with subprocess.Popen(command) as server:
        try:
            while server.poll() is None:
                with contextlib.suppress(ConnectionRefusedError), socket.create_connection(("127.0.0.1", port)):
                    break
                time.sleep(0.05)
            yield f"rest:http://127.0.0.1:{port}/"
        finally:
            server.terminate()


def run_restic(options: argparse.Namespace, source: Path, directory: Path) -> Iterator[tuple[str, Usage]]:
    with serve_restic(options, directory / "repository") as url:

        def time_restic(cache: str, *arguments: object) -> Usage:
            command = [options.restic, "--quiet", "--repo", url, "--cache-dir", directory / cache, *arguments]
            return time_command(command, {"RESTIC_PASSWORD": "benchmark"})

        time_restic("owner", "init")
        yield "store", time_restic("owner", "backup", source)
        yield "store, then flush", time_command(["sync", "--file-system", directory])
        yield "store unchanged", time_restic("owner", "backup", source)
        yield "list", time_restic("lister", "ls", "latest")
        yield "restore", time_restic("restorer", "restore", f"latest:{source.parent}", "--target", directory / "copy")
        yield "restore, then flush", time_command(["sync", "--file-system", directory])
        check_and_remove_copy(source, directory / "copy" / source.name)


def create_inputs(options: argparse.Namespace, directory: Path) -> dict[str, Path]:
    inputs = {"4 KiB file": directory / "note"}
    inputs["4 KiB file"].write_bytes(os.urandom(4096))
    if options.tree:
        # The copy cannot change during the run.
        tree = directory / "tree"
        subprocess.run(["cp", "--archive", options.tree, tree], check=True)
        sizes = [path.lstat().st_size for path in tree.rglob("*") if not path.is_dir()]
        inputs[f"{len(sizes):,} files, {sum(sizes) // MIB:,} MiB"] = tree
    if options.file_mib:
        with (directory / "large").open("wb") as file:
            file.writelines(os.urandom(MIB) for _ in range(options.file_mib))
        inputs[f"{options.file_mib:,} MiB file"] = directory / "large"
    os.sync()
    return inputs


def print_table(results: Results) -> None:
    print("| Input | Step | System | Seconds, median | Range | Client CPU, s | Client memory, MiB |")
    print("|---|---|---|---|---|---|---|")
    for key, usages in sorted(results.items()):
        seconds = [usage.wall_seconds for usage in usages]
        cpu_seconds = statistics.median(usage.cpu_seconds for usage in usages)
        cells = [f"{statistics.median(seconds):.2f}", f"{min(seconds):.2f}-{max(seconds):.2f}", f"{cpu_seconds:.2f}"]
        print("|", " | ".join([*key, *cells, f"{max(usage.rss_mib for usage in usages):.0f}"]), "|")


def main() -> None:
    options = parse_options()
    runners = {"bucketlog": run_bucketlog, "restic": run_restic}
    results: Results = defaultdict(list)
    with tempfile.TemporaryDirectory(dir=options.dir) as root:
        for name, source in create_inputs(options, Path(root).resolve()).items():
            for system in options.systems * options.repeats:
                with tempfile.TemporaryDirectory(dir=root) as directory:
                    for step, usage in runners[system](options, source, Path(directory)):
                        print(f"{name}: {system}: {step}: {usage}", file=sys.stderr)
                        results[name, step, system].append(usage)
    print_table(results)


if __name__ == "__main__":
    main()
