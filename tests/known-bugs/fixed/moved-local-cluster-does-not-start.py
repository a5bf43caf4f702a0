"""`cluster up` must resume a stopped cluster whose directory has moved to another file system.

Such a move copies the files and deletes the originals. CONTROL=1 renames the directory.
"""

import shutil

from harness.links import IS_CONTROL, run_main


def run_test(cluster):
    cluster.start_cluster("--providers", 3, "--ledger-nodes", 3)
    cluster.run_command("init")
    cluster.run_command("put", "-", "note", stdin=b"note")
    cluster.run_cluster_command("down")
    source, destination = cluster.cluster_directory, cluster.directory / "moved"
    if IS_CONTROL:
        source.rename(destination)
    else:
        shutil.copytree(source, destination)
        shutil.rmtree(source)
    cluster.cluster_directory = destination
    cluster.environment["BUCKETLOG_NETWORK"] = str(destination / "network.json")
    result = cluster.run_cluster_command("up", check=False)
    if result.returncode != 0:
        nodes = cluster.run_cluster_command("status", check=False).stdout.decode()
        return 1, f"`cluster up` exited {result.returncode}: {result.stderr.decode()[:400]}; status: {nodes}"
    result = cluster.run_command("--timeout", "5s", "init", profile="second", check=False)
    if b"restoring the records" in result.stderr:
        return 1, f"`init` exited {result.returncode} after `cluster up`: {result.stderr.decode()}"
    contents = cluster.run_command("get", "note", "-").stdout
    return int(contents != b"note"), f"the note is {contents!r}"


run_main(run_test)
