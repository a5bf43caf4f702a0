"""`account rebalance --exclude ID` must not exit 0 if a concurrent repair leaves a bucket on ID.

Another primary exits during the rebalance. The repairs must overtake its 12 sequential moves. CONTROL=1 has no exit.
"""

import time

from harness.archives import IS_CONTROL, Cluster, Device, main, sign_up_user


def run_scenario():
    cluster = Cluster(provider_count=6)
    company, excluded_id = Device(cluster, "company"), cluster.provider_ids[0]
    for index in range(12):
        sign_up_user(cluster, company, f"user-{index}", cluster.format_providers(0, 1, 2))

    def count_buckets():
        return company.run_json("account", "buckets", "--provider", excluded_id)["bucket_count"]

    def run_operator(index, *arguments):
        return company.run_command(
            "provider", *arguments, "--config", cluster.directory / f"nodes/provider-{index}/provider.toml"
        )

    # With capacity 0, no repair can move a bucket back to the excluded provider.
    run_operator(0, "offer", "--capacity", 0)
    process = company.start_command("--json", "account", "rebalance", "--exclude", excluded_id, "--concurrency", 1)
    while count_buckets() == 12 and process.poll() is None:
        time.sleep(0.02)
    if not IS_CONTROL:
        run_operator(1, "exit")
    print("rebalance:", *[output.decode().strip() for output in process.communicate()], "exit", process.returncode)
    time.sleep(2)
    bucket_count = count_buckets()
    return (
        [f"rebalance exited 0 with {bucket_count} of 12 buckets on the excluded provider"]
        if process.returncode == 0 and bucket_count
        else []
    )


main(run_scenario)
