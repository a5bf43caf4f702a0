"""After an unconfirmed `append` has expired, the profile must be able to append the same bytes again.

`dispute_retention` of 2 s stands for 7 days. CONTROL=1 omits the `rm`, so that nothing is collapsed.
"""

import os

from harness.migration import IS_CONTROL, Cluster, run_main, wait_until


def run_test():
    with Cluster(provider_count=3, provider_settings='dispute_retention = "2s"') as cluster:
        cluster.get_json("owner", "init")
        cluster.get_json("owner", "append", "-", stdin=b"first")
        cluster.kill_nodes(0, 1, 2)
        if cluster.run_command("owner", "--timeout", "1s", "append", "-", stdin=b"backup ok").returncode != 4:
            raise RuntimeError("the append during the outage did not exit 4")
        cluster.start_nodes(0, 1, 2)
        (cluster.directory / "file").write_bytes(os.urandom(48 << 20))
        cluster.get_json("owner", "put", "file", "file")
        if not IS_CONTROL:
            cluster.get_json("owner", "rm", "file")
            size = cluster.get_json("owner", "head")["size"]
            if not wait_until(lambda: cluster.get_json("owner", "head")["size"] > size, 40):
                raise RuntimeError("no collapse entry after 40 s")
        for _ in range(5):
            result = cluster.run_command("owner", "append", "-", stdin=b"backup ok")
            if result.returncode == 0:
                return True, "the append is saved"
        cluster.get_json("owner", "append", "-", stdin=b"other bytes")
        return (
            False,
            f"5 of 5 appends of the same bytes fail, while other bytes are saved; {cluster.describe_result(result)}",
        )


run_main(run_test)
