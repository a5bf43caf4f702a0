"""Records import-lineages.tar.gz: one owner for each way in which releases 0.1 to 0.3 stored their imports.

Usage: record_import_lineages.py PROGRAM_0_1 PROGRAM_0_2 PROGRAM_0_3

It documents how the fixture was made. The fixture is never recorded again.
"""

import fcntl
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

DATA_DIRECTORY = Path(__file__).resolve().parent
FAILING_IMPORT = ["import", "archive", "--term", "3600d", "--max-cost", "0"]


def run_command(program: str, profile: str, *arguments: str, stdin: str = "", expected_code: int = 0) -> Any:
    command = [program, "--json", "--network", "cluster/network.json", "--profile", f"profiles/{profile}", *arguments]
    result = subprocess.run(command, input=stdin, capture_output=True, text=True, check=False)
    assert result.returncode == expected_code, (command, result.stderr)
    return json.loads(result.stdout) if expected_code == 0 else None


@contextmanager
def run_cluster(program: str) -> Iterator[list[str]]:
    """Yields the providers' IDs."""
    try:
        nodes = run_command(program, "cluster", "cluster", "up", "--dir", "cluster")["nodes"]
        yield [node["id"] for node in nodes if node["role"] == "provider"]
        # Providers anchor their last checkpoints meanwhile.
        time.sleep(3)
    finally:
        run_command(program, "cluster", "cluster", "down", "--dir", "cluster")


def create_owner(program: str, profile: str, *options: str) -> Any:
    created = run_command(program, profile, "init", *options)
    run_command(program, profile, "append", "-", stdin="archived")
    export_bucket(program, profile)
    return created


def export_bucket(program: str, profile: str) -> None:
    Path("archive").unlink(missing_ok=True)
    run_command(program, profile, "export", "archive")


def record_first_release(program: str) -> None:
    # Nothing names bucket 1 as the successor of bucket 0.
    create_owner(program, "unnamed")
    run_command(program, "unnamed", "import", "archive")
    run_command(program, "unnamed", "append", "-", stdin="later")


def record_second_release(program: str) -> None:
    # Bucket 0 is deleted, only the log of bucket 1 names bucket 2, and a device has stayed on bucket 1.
    created = create_owner(program, "chain")
    run_command(program, "chain", "import", "archive")
    run_command(program, "chain-device", "init", "--recover", stdin=created["recovery_phrase"])
    run_command(program, "chain", "delete-bucket", created["bucket"])
    export_bucket(program, "chain")
    run_command(program, "chain", "import", "archive")
    run_command(program, "chain", "append", "-", stdin="later")

    # Only the log of bucket 1 names bucket 0. The second owner has deleted that log, on which a device has stayed.
    for profile in ["undone", "undone-deleted"]:
        created = create_owner(program, profile)
        imported = run_command(program, profile, "import", "archive")
        run_command(program, f"{profile}-device", "init", "--recover", stdin=created["recovery_phrase"])
        run_command(program, profile, "switch", "--bucket-index", "0")
        run_command(program, profile, "append", "-", stdin="later")
        if profile == "undone-deleted":
            run_command(program, profile, "delete-bucket", imported["bucket"])


def record_third_release(program: str, second_program: str, providers: list[str]) -> None:
    options = ["--providers", ",".join(providers[:3])]
    # The ledger marks bucket 1 as an unfinished import, and release 0.2 has filled and selected it.
    created = create_owner(program, "reused", *options)
    run_command(program, "reused", *FAILING_IMPORT, *options, expected_code=1)
    run_command(second_program, "reused-device", "init", "--recover", stdin=created["recovery_phrase"])
    export_bucket(second_program, "reused-device")
    run_command(second_program, "reused-device", "import", "archive", *options)
    run_command(second_program, "reused-device", "append", "-", stdin="later")

    # The ledger names bucket 1 as the successor of bucket 0.
    create_owner(program, "committed")
    run_command(program, "committed", "import", "archive")
    run_command(program, "committed", "append", "-", stdin="later")


def main() -> None:
    first, second, third = (str(Path(argument).resolve()) for argument in sys.argv[1:])
    with tempfile.TemporaryDirectory() as directory, open(f"/tmp/bucketlog-fixture-{os.geteuid()}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        os.chdir(directory)
        # That fixture has a cluster of release 0.1, with fixed addresses and an initial term of 3,000 days.
        subprocess.run(["tar", "-xzf", DATA_DIRECTORY / "stored-formats.tar.gz", "cluster"], check=True)
        with run_cluster(first):
            record_first_release(first)
        with run_cluster(second):
            record_second_release(second)
        with run_cluster(third) as providers:
            record_third_release(third, second, providers)
        options = ["--sparse", "--owner=0", "--group=0", "--exclude=node.log*", "--exclude=node.pid"]
        path = DATA_DIRECTORY / "import-lineages.tar.gz"
        subprocess.run(["tar", *options, "--exclude=*.bootstrap", "-czf", path, "cluster", "profiles"], check=True)


if __name__ == "__main__":
    main()
