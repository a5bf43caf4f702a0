"""Installs the wheel and compiles the Kotlin sources outside the checkout, and runs their examples and checks.

Usage: check_bindings.py BUCKETLOG_EXECUTABLE [AUTOSAVE_EXAMPLE]. With the second argument, it also times autosaves.
It requires bindings/uniffi/dist, java, kotlinc and Debian's JNA.
"""

import shutil
import subprocess
import sys
from pathlib import Path

from cluster_harness import Cluster, start_cluster

BINDING_DIRECTORY = Path(__file__).resolve().parents[3] / "bindings/uniffi"
DIST_DIRECTORY = BINDING_DIRECTORY / "dist"
JNA_FILE = "/usr/share/java/jna.jar"
TIMEOUT_SECONDS = 600


def run_command(cluster: Cluster, *command: str | Path) -> str:
    result = subprocess.run(command, cwd=cluster.home, stdout=subprocess.PIPE, text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 0, (command[:3], result.stdout)
    return result.stdout


def write_example(cluster: Cluster, language: str, name: str) -> Path:
    path = cluster.home / name
    path.write_text((BINDING_DIRECTORY / "README.md").read_text().split(f"```{language}\n")[1].split("```")[0])
    return path


def install_wheel(cluster: Cluster) -> tuple[list[str | Path], list[str | Path]]:
    """Returns the commands of the example and of the check."""
    python, example = cluster.home / "venv/bin/python", write_example(cluster, "python", "example.py")
    check = BINDING_DIRECTORY / "tests/check_python.py"
    run_command(cluster, sys.executable, "-m", "venv", "venv")
    run_command(cluster, python, "-m", "pip", "install", "--quiet", "--no-index", *DIST_DIRECTORY.glob("*.whl"))
    run_command(cluster, sys.executable, "-m", "mypy", "--strict", "--python-executable", python, example, check)
    return [python, example], [python, check]


def compile_kotlin(cluster: Cluster) -> tuple[list[str | Path], list[str | Path]]:
    """Returns the commands of the example and of the check."""
    library_directory = Path(shutil.which("kotlinc") or "kotlinc").resolve().parents[1] / "lib"
    libraries = [
        f"{library_directory}/{name}.jar" for name in ("kotlin-stdlib", "kotlin-test", "kotlinx-coroutines-core-jvm")
    ]
    class_path = ":".join([*libraries, JNA_FILE])
    sources = [BINDING_DIRECTORY / name for name in ("dist/kotlin", "tests", "benchmarks")]
    sources.append(write_example(cluster, "kotlin", "Example.kt"))
    run_command(cluster, "kotlinc", "-nowarn", "-classpath", class_path, "-d", "classes", *sources)
    java: list[str | Path] = ["java", f"-Djna.library.path={DIST_DIRECTORY}", "-classpath", f"classes:{class_path}"]
    return [*java, "ExampleKt"], [*java, "checks.CheckKotlinKt"]


def measure_autosaves(cluster: Cluster, native_example: str, python: list[str | Path], java: list[str | Path]) -> None:
    """Prints each language's median milliseconds from an edit until it is saved, in three alternating runs."""
    commands: dict[str, list[str | Path]] = {
        "rust": [Path(native_example).resolve()],
        "python": [*python, BINDING_DIRECTORY / "benchmarks/autosave.py"],
        "kotlin": [*java, "benchmarks.AutosaveKt"],
    }
    for index in range(3):
        for language, command in commands.items():
            print(language, run_command(cluster, *command, cluster.network_file, f"{language}-{index}", "400").strip())


def main() -> None:
    assert "class Session" in (DIST_DIRECTORY / "swift/Bucketlog.swift").read_text()
    with start_cluster(sys.argv[1]) as cluster:
        cluster.create_owner()
        cluster.put_file("shared.md", b"Command line")
        nodes = cluster.get_json("cluster", "status")["nodes"]
        process_ids = [str(node["pid"]) for node in nodes if node["role"] == "provider"]
        commands = {"python": install_wheel(cluster), "kotlin": compile_kotlin(cluster)}
        for language, (example, check) in commands.items():
            assert "is saved" in run_command(cluster, *example, cluster.network_file, f"{language}-example")
            run_command(cluster, *check, cluster.network_file, f"{language}-state", cluster.phrase, *process_ids)
            print(f"the example and the checks of {language} passed", flush=True)
        assert cluster.read_file("shared.md").decode() == "Command line, Python é, Kotlin é"
        assert cluster.read_file("python/offline") == b"offline"
        cluster.verify_file((cluster.home / "python-state/archive").read_bytes())
        if len(sys.argv) > 2:
            measure_autosaves(cluster, sys.argv[2], commands["python"][0][:-1], commands["kotlin"][0][:-1])


if __name__ == "__main__":
    main()
