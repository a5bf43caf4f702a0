"""`import` without `--roll-back` must keep every saved write or refuse, also while a migration is pending.

Provider 0 is down while another device saves an entry, whose round the ledger decides. Then providers 1 and 2 are down
and provider 0 returns with its intact disk. The owner requests a migration, which cannot proceed, and then salvages.
CONTROL=1 requests no migration.
"""

import time

from harness.migration import IS_CONTROL, Cluster, run_main

PLAINTEXT = b"saved entry"


def run_test():
    with Cluster(provider_count=6) as cluster:
        phrase = cluster.get_json("owner", "init", "--providers", cluster.join_ids(0, 1, 2))["recovery_phrase"]
        cluster.get_json("device", "init", "--recover", stdin=phrase.encode())
        cluster.get_json("owner", "append", "-", stdin=b"first entry")
        cluster.get_json("owner", "export", "archive")
        time.sleep(2)
        cluster.kill_nodes(0)
        sequence = cluster.get_json("device", "append", "-", stdin=PLAINTEXT)["sequence"]
        cluster.kill_nodes(1, 2)
        cluster.start_nodes(0, should_wait=False)
        time.sleep(3)
        if not IS_CONTROL:
            cluster.get_json("owner", "migrate", "--to", cluster.join_ids(3, 4, 5), "--no-wait")
        salvage = cluster.run_command("owner", "export", "archive", "--salvage")
        result = cluster.run_command("owner", "import", "archive", "--providers", cluster.join_ids(3, 4, 5))
        cluster.start_nodes(1, 2)
        read = cluster.run_command("device", "read", sequence)
        return read.stdout == PLAINTEXT, (
            f"export --salvage exited {salvage.returncode}, import exited {result.returncode}; "
            f"read of saved entry {sequence}: {cluster.describe_result(read)}"
        )


run_main(run_test)
