"""S5: a device with stored state proves an entry while the ledger is down. CONTROL=1 omits the earlier migration."""

import time

from harness.links import IS_CONTROL, run_main


def run_test(cluster):
    cluster.start_cluster("--providers", 4, "--ledger-nodes", 1)
    phrase = cluster.run_json("init", "--providers", cluster.join_provider_ids(0, 1, 2))["recovery_phrase"]
    cluster.run_command("append", "-", stdin=b"entry 0")
    if not IS_CONTROL:
        cluster.run_command("migrate", "--to", cluster.join_provider_ids(0, 1, 3))
    cluster.run_command("init", "--recover", profile="laptop", stdin=phrase.encode())
    cluster.run_command("append", "-", profile="laptop", stdin=b"entry 1")
    cluster.run_command("read", 0, profile="laptop")
    time.sleep(2)
    cluster.run_cluster_command("stop", "ledger-0")
    cluster.run_command("append", "-", profile="laptop", stdin=b"entry 2")
    cluster.run_command("read", 0, profile="laptop")
    cluster.run_command("prove", 1, profile="laptop")
    result = cluster.run_command("prove", 0, profile="laptop", check=False)
    if result.returncode:
        return 1, f"`prove 0` exited {result.returncode} with three healthy primaries: {result.stderr.decode()}"
    cluster.run_command("verify", "-", stdin=result.stdout)
    return 0, "`prove 0` returned a valid proof while the ledger was down"


run_main(run_test)
