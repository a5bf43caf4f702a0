"""A cluster with proxies on its links."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

IS_CONTROL = os.environ.get("CONTROL") == "1"


class Cluster:
    """A local cluster in a new temporary directory."""

    def __init__(self, directory):
        self.directory = Path(directory)
        self.cluster_directory = self.directory / "cluster"
        self.network = self.cluster_directory / "network.json"
        self.environment = {
            **os.environ,
            "XDG_DATA_HOME": str(self.directory / "xdg"),
            "BUCKETLOG_NETWORK": str(self.network),
        }

    def run_command(self, *arguments, profile="owner", stdin=b"", check=True):
        command = ["bucketlog", "--profile", self.directory / profile, *map(str, arguments)]
        result = subprocess.run(
            command, input=stdin, capture_output=True, env=self.environment, cwd=self.directory, timeout=150
        )
        if check and result.returncode:
            raise RuntimeError(f"{arguments} exited {result.returncode}: {result.stderr.decode().strip()}")
        return result

    def run_json(self, *arguments, **options):
        return json.loads(self.run_command("--json", *arguments, **options).stdout)

    def run_cluster_command(self, *arguments, **options):
        return self.run_command("cluster", *arguments, "--dir", self.cluster_directory, **options)

    def start_cluster(self, *options):
        self.run_cluster_command("up", *options)
        self.nodes = {node["name"]: node for node in json.loads((self.cluster_directory / "cluster.json").read_text())}

    def join_provider_ids(self, *indexes):
        return ",".join(self.nodes[f"provider-{index}"]["id"] for index in indexes)


def run_main(run_test):
    cluster = Cluster(tempfile.mkdtemp(prefix="bucketlog-test-"))
    try:
        exit_code, message = run_test(cluster)
    except Exception as error:
        exit_code, message = 2, f"{type(error).__name__}: {error}"
    finally:
        cluster.run_cluster_command("down", check=False)
        shutil.rmtree(cluster.directory, ignore_errors=True)
    print(["PASS", "BUG", "HARNESS ERROR"][exit_code] + ": " + " ".join(message.split()))
    sys.exit(exit_code)
