"""`delete-bucket` needs `--current` for bucket 0 if d96856e has undone an import. CONTROL=1 undoes it with this release."""

import subprocess

from harness.migration import IS_CONTROL, Cluster, run_main


def run_test():
    with Cluster(provider_count=3) as cluster:
        created = cluster.get_json("owner", "init")
        cluster.get_json("owner", "append", "-", stdin=b"first entry")
        for arguments in ["init --recover", "export archive", "import archive", "switch --bucket-index 0"]:
            program = "bucketlog" if IS_CONTROL and arguments.startswith("switch") else "bucketlog-d96856e"
            subprocess.run(
                [program, "--network", cluster.network, "--profile", cluster.directory / "old", *arguments.split()],
                input=created["recovery_phrase"].encode(),
                capture_output=True,
                check=True,
                cwd=cluster.directory,
                env=cluster.environment,
            )
        cluster.get_json("owner", "append", "-", stdin=b"entry that only bucket 0 has")
        assert cluster.get_json("owner", "status")["bucket"] == created["bucket"]
        result = cluster.run_command("owner", "delete-bucket", created["bucket"])
        return result.returncode != 0, cluster.describe_result(result)


run_main(run_test)
