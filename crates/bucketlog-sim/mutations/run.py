#!/usr/bin/env python3
"""Checks that the model and the simulator notice the removal of each rule in mutations.toml.

Each mutation is applied to a temporary copy of the source. It is caught if the copy compiles and a test of
bucketlog-sim fails. The exit status is 0 if the unchanged source passes and every mutation is caught.
"""

import argparse
import os
import queue
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = SCRIPT_DIRECTORY.parents[2]
TEST_COMMAND = ["cargo", "test", "--locked", "--quiet", "--package", "bucketlog-sim", "--test", "simulation", "--"]
TEST_TIMEOUT_S = 1800
# The tests that match these filters take most of the time, and run only if all others pass.
SLOW_FILTERS = ["seeds", "at_each_step", "two_colluding", "load::", "model::"]


def run_tests(workspace: Path) -> list[str]:
    """Returns the failed tests of the first group that has any. Raises RuntimeError if a group did not finish."""
    environment = os.environ | {"CARGO_TARGET_DIR": str(workspace / "target"), "RUST_BACKTRACE": "0"}
    for arguments in [[f"--skip={name}" for name in SLOW_FILTERS], *([name] for name in SLOW_FILTERS)]:
        command = TEST_COMMAND + arguments
        result = subprocess.run(
            command, cwd=workspace, env=environment, capture_output=True, text=True, timeout=TEST_TIMEOUT_S
        )
        if "test result:" not in result.stdout:
            raise RuntimeError(f"the tests did not run:\n{result.stderr}")
        if failed_tests := re.findall(r"^---- (\S+) stdout ----$", result.stdout, re.MULTILINE):
            return sorted(failed_tests)
    return []


def patch_source(mutation: dict[str, str], workspace: Path) -> str:
    """Returns the mutated text of the mutation's file."""
    source = (workspace / "crates" / mutation["file"]).read_text()
    if (count := source.count(mutation["old"])) != 1:
        sys.exit(f"{mutation['name']}: expected 1 occurrence of `old` in {mutation['file']}, found {count}")
    return source.replace(mutation["old"], mutation["new"])


def check_mutation(mutation: dict[str, str], workspaces: queue.Queue[Path]) -> bool:
    """Returns True if a test fails with the mutation applied."""
    workspace = workspaces.get()
    path = workspace / "crates" / mutation["file"]
    original = path.read_text()
    try:
        path.write_text(patch_source(mutation, workspace))
        failed_tests = run_tests(workspace)
        verdict = f"caught by {', '.join(failed_tests)}" if failed_tests else "NOT CAUGHT"
    except (RuntimeError, subprocess.TimeoutExpired) as error:
        failed_tests, verdict = [], f"ERROR: {error}"
    finally:
        path.write_text(original)
        workspaces.put(workspace)
    print(f"{mutation['name']}: {verdict}", flush=True)
    return bool(failed_tests)


def copy_source(workspace: Path) -> None:
    """Copies the source, and the repository's debug build if there is one, so that dependencies are not rebuilt."""
    shutil.copytree(REPOSITORY, workspace, ignore=shutil.ignore_patterns("target", ".git"), copy_function=shutil.copy)
    if (build := REPOSITORY / "target" / "debug").is_dir():
        shutil.copytree(build, workspace / "target" / "debug", ignore=shutil.ignore_patterns("incremental"))


def main() -> int:
    mutations = tomllib.loads((SCRIPT_DIRECTORY / "mutations.toml").read_text())["mutation"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the mutations to apply (default: all)")
    parser.add_argument("--jobs", type=int, default=1, help="the number of copies that build in parallel")
    parser.add_argument("--check-patterns", action="store_true", help="only check that each mutation applies")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - {mutation["name"] for mutation in mutations}:
        parser.error(f"unknown mutations: {', '.join(sorted(unknown_names))}")
    mutations = [mutation for mutation in mutations if not arguments.names or mutation["name"] in arguments.names]
    for mutation in mutations:
        patch_source(mutation, REPOSITORY)
    if arguments.check_patterns:
        return 0

    with tempfile.TemporaryDirectory(prefix="bucketlog-mutations-") as directory:
        paths = [Path(directory) / str(index) for index in range(arguments.jobs)]
        copy_source(paths[0])
        if failed_tests := run_tests(paths[0]):
            sys.exit(f"the unchanged source fails {', '.join(failed_tests)}")
        workspaces: queue.Queue[Path] = queue.Queue()
        for path in paths:
            if not path.exists():
                shutil.copytree(paths[0], path)
            workspaces.put(path)
        with ThreadPoolExecutor(arguments.jobs) as executor:
            caught_count = sum(executor.map(lambda mutation: check_mutation(mutation, workspaces), mutations))
    print(f"{caught_count} of {len(mutations)} mutations caught")
    return 0 if caught_count == len(mutations) else 1


if __name__ == "__main__":
    sys.exit(main())
