"""`account rebalance --exclude ID` must not exit 0 while a managed bucket stays on ID.

One run is interrupted, a user signs up, and the command is repeated. CONTROL=1 lets the first run finish.
"""

import time

from harness.archives import IS_CONTROL, Cluster, Device, main, sign_up_user


def run_scenario():
    cluster = Cluster(provider_count=5)
    company, excluded_id = Device(cluster, "company"), cluster.provider_ids[0]
    for index in range(8):
        sign_up_user(cluster, company, f"user-{index}", cluster.format_providers(0, 1, 2))

    def count_buckets():
        return company.run_json("account", "buckets", "--provider", excluded_id)["bucket_count"]

    arguments = ["account", "rebalance", "--exclude", excluded_id, "--concurrency", 1]
    process = company.start_command(*arguments)
    while count_buckets() == 8 and process.poll() is None:
        time.sleep(0.02)
    if not IS_CONTROL:
        process.terminate()
    if (process.wait() == 0) != IS_CONTROL:
        raise RuntimeError(f"the first rebalance exited {process.returncode}")
    sign_up_user(cluster, company, "later-user", cluster.format_providers(0, 1, 2))
    result = company.run_command("--json", *arguments, check=False)
    print(f"rebalance: exit {result.returncode} {result.stdout.decode().strip()} {result.error_text}")
    bucket_count = count_buckets()
    return (
        [f"rebalance exited 0 with {bucket_count} bucket on the excluded provider"]
        if result.returncode == 0 and bucket_count
        else []
    )


main(run_scenario)
