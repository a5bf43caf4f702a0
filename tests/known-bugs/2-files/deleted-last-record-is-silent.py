"""A new device must warn, and refuse to free space, after an application has deleted the vault's latest record.

CONTROL=1 stores another file before the deletion, so that the record is not the latest.
"""

import subprocess

from harness.migration import IS_CONTROL, Cluster, run_main


def run_test():
    with Cluster(provider_count=3) as cluster:
        created = cluster.get_json("owner", "init")
        for contents in ("old", "newer"):
            (cluster.directory / "file").write_text(contents)
            sequence = cluster.get_json("owner", "put", "file", "file")["version"]
        if IS_CONTROL:
            (cluster.directory / "other").write_text("other")
            cluster.get_json("owner", "put", "other", "other")
        command = [
            "deleted-last-record-is-silent",
            cluster.network,
            cluster.directory / "owner/recovery-phrase",
            created["bucket"],
            str(sequence),
        ]
        print("the deletion exits", subprocess.run(command).returncode)
        cluster.get_json("laptop", "init", "--recover", stdin=created["recovery_phrase"].encode())

        def get_file(profile):
            return subprocess.run(
                [
                    "bucketlog",
                    "--network",
                    cluster.network,
                    "--profile",
                    cluster.directory / profile,
                    "get",
                    "file",
                    "-",
                ],
                capture_output=True,
                timeout=60,
            )

        result = get_file("laptop")
        collection = cluster.run_command("laptop", "gc")
        owner_after = get_file("owner").stdout
        is_correct = result.stdout == b"newer" or bool(result.stderr) and collection.returncode != 0
        return (
            is_correct,
            f"the new device read {result.stdout} with stderr {result.stderr[:120]}; its `gc` exited {collection.returncode}; the first device then read {owner_after}",
        )


run_main(run_test)
