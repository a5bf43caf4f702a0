"""Devices that synchronize directories."""

import json
import os
import shutil
import subprocess
import tempfile
import traceback
from pathlib import Path

IS_CONTROL = os.environ.get("CONTROL") == "1"
COMMAND_TIMEOUT_SECONDS = 120


class HarnessError(Exception):
    pass


class Device:
    """One profile of the CLI."""

    def __init__(self, root, name, cluster_name="cluster"):
        self.profile = root / f"profile-{name}"
        network = root / cluster_name / "network.json"
        self.prefix = ["bucketlog", "--network", str(network), "--profile", str(self.profile)]

    def run_command(self, *arguments, stdin=b""):
        command = [*self.prefix, *map(str, arguments)]
        return subprocess.run(command, input=stdin, capture_output=True, timeout=COMMAND_TIMEOUT_SECONDS)

    def run_json(self, *arguments, stdin=b""):
        result = self.run_command("--json", *arguments, stdin=stdin)
        if result.returncode != 0:
            raise HarnessError(f"{arguments} exited {result.returncode}: {result.stderr.decode()}")
        return json.loads(result.stdout)

    def start_command(self, *arguments):
        command = [*self.prefix, *map(str, arguments)]
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE)

    def list_paths(self, *arguments):
        return [item["path"] for item in self.run_json("ls", "/", *arguments)["files"]]


def start_cluster(root, cluster_name="cluster"):
    command = ["bucketlog", "cluster", "up", "--dir", root / cluster_name, "--providers", "3", "--ledger-nodes", "1"]
    subprocess.run(command, check=True, capture_output=True, timeout=COMMAND_TIMEOUT_SECONDS)


def create_devices(root, *names):
    """Returns one device for each of `names`. All use one new bucket."""
    devices = [Device(root, name) for name in names]
    phrase = devices[0].run_json("init")["recovery_phrase"]
    for device in devices[1:]:
        device.run_json("init", "--recover", stdin=phrase.encode())
    return devices


def write_file(path, contents):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(contents)


def main(run_scenario):
    root = Path(tempfile.mkdtemp(prefix="bucketlog-test-"))
    os.environ["XDG_DATA_HOME"] = str(root / "data")
    try:
        start_cluster(root)
        violations = run_scenario(root)
        exit_code, result = (1, "BUG: " + "; ".join(violations)) if violations else (0, "OK")
    except Exception as error:
        traceback.print_exc()
        exit_code, result = 2, f"HARNESS ERROR: {error!r}"
    finally:
        for directory in root.glob("cluster*"):
            subprocess.run(["bucketlog", "cluster", "down", "--dir", directory], capture_output=True)
        shutil.rmtree(root, ignore_errors=True)
    print(result)
    return exit_code
