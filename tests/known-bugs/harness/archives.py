"""Devices of the CLI on one or more networks."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

IS_CONTROL = os.environ.get("CONTROL") == "1"
ROOT = Path(tempfile.mkdtemp(prefix="bucketlog-test-"))
CLUSTERS, PROCESSES = [], []


def run_program(arguments, stdin=b"", check=True):
    """Runs the CLI. With `check`, a non-zero exit code is a harness error."""
    arguments = [str(argument) for argument in arguments]
    stdin = stdin.encode() if isinstance(stdin, str) else stdin
    result = subprocess.run(["bucketlog", *arguments], input=stdin, capture_output=True, cwd=ROOT, timeout=200)
    result.error_text = " ".join(result.stderr.decode(errors="replace").split())
    if check and result.returncode != 0:
        raise RuntimeError(f"{arguments} exited {result.returncode}: {result.error_text}")
    return result


class Cluster:
    def __init__(self, name="cluster", provider_count=3):
        self.directory = ROOT / name
        CLUSTERS.append(self)
        nodes = self.run_command("up", "--providers", provider_count, "--ledger-nodes", 1)["nodes"]
        self.provider_ids = [node["id"] for node in nodes if node["role"] == "provider"]

    def run_command(self, *arguments):
        arguments = ["--json", "cluster", *arguments, "--dir", self.directory]
        return json.loads(run_program(arguments).stdout)

    def format_providers(self, *indexes):
        return ",".join(self.provider_ids[index] for index in indexes)

    def get_pid(self, name):
        return next(node["pid"] for node in self.run_command("status")["nodes"] if node["name"] == name)


class Device:
    """One profile on one network."""

    def __init__(self, cluster, name):
        self.options = ["--network", cluster.directory / "network.json", "--profile", ROOT / f"profile-{name}"]

    def run_command(self, *arguments, stdin=b"", check=True):
        return run_program([*self.options, *arguments], stdin, check)

    def run_json(self, *arguments, stdin=b""):
        return json.loads(self.run_command("--json", *arguments, stdin=stdin).stdout)

    def start_command(self, *arguments):
        command = ["bucketlog", *map(str, [*self.options, *arguments])]
        pipes = dict(stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        PROCESSES.append(subprocess.Popen(command, cwd=ROOT, **pipes))
        return PROCESSES[-1]

    def put_file(self, name, contents):
        (ROOT / name).write_bytes(contents)
        return self.run_json("put", name, name)


def main(run_scenario):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        failures = run_scenario()
        exit_code, message = (1, "BUG: " + "; ".join(failures)) if failures else (0, "OK: the behavior is correct")
    except Exception as error:
        traceback.print_exc()
        exit_code, message = 2, f"HARNESS ERROR: {error}"
    finally:
        for process in PROCESSES:
            process.kill()
        for cluster in CLUSTERS:
            run_program(["cluster", "down", "--dir", cluster.directory], check=False)
        shutil.rmtree(ROOT, ignore_errors=True)
    print(message)
    sys.exit(exit_code)


def sign_up_user(cluster, company, name, providers):
    account, user = company.run_json("account")["account"], Device(cluster, name)
    request = user.run_json("init", "--request", "--manager", account, "--providers", providers)["request"]
    company.run_command("account", "create-buckets", "-", stdin=request)
    user.run_command("init")
    user.run_command("append", "-", stdin=name)
    return user
