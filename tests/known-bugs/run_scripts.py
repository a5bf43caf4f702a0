"""Runs the script of each open bug as an expected failure, and those in fixed/ as tests. See README.md."""

import argparse
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from fnmatch import fnmatch
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
PROJECT_DIRECTORY = SCRIPT_DIRECTORY.parents[1]
TARGET_DIRECTORY = Path(os.environ.get("CARGO_TARGET_DIR", PROJECT_DIRECTORY / "target")).resolve()
OUTPUT_DIRECTORY = TARGET_DIRECTORY / "known-bugs"
SCRIPT_TIMEOUT_SECONDS = 600
# A script whose setup fails has shown nothing about its bug, so it starts again.
MAX_ATTEMPT_COUNT = 3
CORRECT_EXIT_CODE, BUG_EXIT_CODE = 0, 1


def build_programs(directory: Path, *options: str) -> None:
    subprocess.run(["cargo", "build", "--quiet", "--target-dir", TARGET_DIRECTORY, *options], cwd=directory, check=True)


def run_script(script: Path, environment: dict[str, str]) -> tuple[int | None, str]:
    """Returns the exit code, or None if the script reached no verdict, and the last line of its output."""
    log_path = OUTPUT_DIRECTORY / f"{script.stem}.log"
    with log_path.open("wb") as log:
        command = [sys.executable, str(script)]
        process = subprocess.Popen(
            command, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
        )
        with suppress(subprocess.TimeoutExpired):
            process.wait(SCRIPT_TIMEOUT_SECONDS)
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGTERM)
    exit_code, lines = process.wait(), log_path.read_text(errors="replace").strip().split("\n")
    # An uncaught exception also exits with 1.
    has_bug = exit_code == BUG_EXIT_CODE and any(line.startswith("BUG") for line in lines)
    return exit_code if has_bug or exit_code == CORRECT_EXIT_CODE else None, lines[-1]


def check_script(script: Path, environment: dict[str, str]) -> bool:
    expected_code = CORRECT_EXIT_CODE if "CONTROL" in environment or script.parent.name == "fixed" else BUG_EXIT_CODE
    start_time = time.monotonic()
    for _ in range(MAX_ATTEMPT_COUNT):
        exit_code, message = run_script(script, environment)
        is_expected = exit_code == expected_code or (exit_code == CORRECT_EXIT_CODE and "# Race:" in script.read_text())
        result = "expected" if is_expected else "no verdict" if exit_code is None else "UNEXPECTED"
        print(f"{result:10} {time.monotonic() - start_time:4.0f} s  {script.stem}: {message[:200]}", flush=True)
        if exit_code is not None:
            break
    return is_expected


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="*", default=["*"], help="globs for the bugs' names (default: all)")
    parser.add_argument("--control", action="store_true", help="leave the triggers out, and expect correct behavior")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) * 3 // 8))
    options = parser.parse_args()
    paths = sorted([*SCRIPT_DIRECTORY.glob("[1-4]-*/*.py"), *SCRIPT_DIRECTORY.glob("fixed/*.py")])
    scripts = [path for path in paths if any(fnmatch(path.stem, pattern) for pattern in options.patterns)]
    if not scripts:
        parser.error(f"no script matches patterns={options.patterns}")

    OUTPUT_DIRECTORY.mkdir(parents=True, exist_ok=True)
    build_programs(PROJECT_DIRECTORY, "--workspace", "--bins", "--examples")
    build_programs(SCRIPT_DIRECTORY / "programs")

    search_path = [TARGET_DIRECTORY / "debug", TARGET_DIRECTORY / "debug/examples", os.environ["PATH"]]
    environment = {name: value for name, value in os.environ.items() if not name.startswith(("BUCKETLOG_", "CONTROL"))}
    environment |= {"PATH": os.pathsep.join(map(str, search_path)), "PYTHONPATH": str(SCRIPT_DIRECTORY)}
    environment |= {"CONTROL": "1"} if options.control else {}
    with ThreadPoolExecutor(options.jobs) as executor:
        results = list(executor.map(lambda script: check_script(script, environment), scripts))
    for script in (script for script, is_expected in zip(scripts, results, strict=True) if not is_expected):
        print(f"FAILED {script.stem}")
    print(f"{sum(results)} of {len(scripts)} scripts ended as expected. Their logs are in {OUTPUT_DIRECTORY}.")
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
