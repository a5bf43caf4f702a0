"""Clients' connections leave a provider the descriptors that its storage needs.

Provider 0 has 192 workers and a limit of 1,024 open files. CONTROL=1 gives it 16 workers. A refusal to start also passes.
"""

import re
import subprocess

from harness.links import IS_CONTROL, run_main


def run_test(cluster):
    cluster.start_cluster("--providers", 3, "--ledger-nodes", 3, "--relays", 0)
    cluster.run_cluster_command("stop", "provider-0")
    node_directory = cluster.cluster_directory / "nodes" / "provider-0"
    config_path, thread_count = node_directory / "provider.toml", 16 if IS_CONTROL else 192
    config = re.sub(r"(?m)^threads =.*\n", "", config_path.read_text())
    # min_threads starts the workers that a saturated provider with 192 cores starts by itself.
    config_path.write_text(f"threads = {thread_count}\nmin_threads = {thread_count}\n{config}")
    command = ["prlimit", "--nofile=1024:1024", "bucketlog", "cluster", "start", "provider-0"]
    result = subprocess.run(
        [*command, "--dir", cluster.cluster_directory], env=cluster.environment, capture_output=True
    )
    if result.returncode:
        return 2 * IS_CONTROL, f"the provider refused to start: {result.stderr.decode()[-300:]}"

    options = "--buckets 1000 --sessions 50 --subscribers 1500 --blob-size 4096..262144 --duration 20s --timeout 15s"
    options += " --overload --generator-threads 2 --read-back-limit 10"
    with subprocess.Popen(
        ["bucketlog-bench", "run", *options.split()], env=cluster.environment, stdout=subprocess.DEVNULL
    ) as load:
        try:
            load.wait(timeout=45)
        except subprocess.TimeoutExpired:
            load.kill()
    nodes = cluster.run_json("cluster", "status", "--dir", cluster.cluster_directory)["nodes"]
    if next(node["pid"] for node in nodes if node["name"] == "provider-0"):
        return 0, "the provider is still running"
    return 1, "the provider exited: " + (node_directory / "node.log").read_text().splitlines()[-1]


run_main(run_test)
