"""`account rebalance --max-monthly-cost` must hold if a destination raises its prices while the command runs.

CONTROL=1 leaves the price rise out.
"""

import time

from harness.archives import IS_CONTROL, Cluster, Device, main, sign_up_user


def run_scenario():
    cluster, max_monthly_cost = Cluster(provider_count=4), 10
    company, destination_id = Device(cluster, "company"), cluster.provider_ids[3]
    for index in range(10):
        sign_up_user(cluster, company, f"user-{index}", cluster.format_providers(0, 1, 2))
    company.run_command("account", "renew", "--term", "360d")
    config_path = cluster.directory / "nodes/provider-3/provider.toml"

    def publish_price(price):
        return company.run_command(
            "provider", "offer", "--config", config_path, "--storage-price", price, "--write-price", price
        )

    publish_price("0.0001")
    process = company.start_command(
        "--json", "account", "rebalance", "--by", "price", "--max-monthly-cost", max_monthly_cost, "--concurrency", 1
    )
    while company.run_json("account", "buckets", "--provider", destination_id)["bucket_count"] == 0:
        if process.poll() is not None:
            raise RuntimeError(f"the rebalance moved no bucket: {process.communicate()}")
    if not IS_CONTROL:
        publish_price(1)
    print("rebalance:", process.communicate()[0].decode().strip(), "exit", process.returncode)
    buckets = [
        bucket
        for bucket in company.run_json("account", "buckets")["buckets"]
        if float(bucket["monthly_cost"]) > max_monthly_cost
    ]
    if not buckets:
        return []
    paid_days = (buckets[0]["paid_until_ms"] / 1000 - time.time()) / 86400
    renewal = company.run_command(
        "--json", "account", "renew", "--term", "90d", "--expiring-within", "45d", check=False
    )
    return [
        f"{len(buckets)} buckets now cost {buckets[0]['monthly_cost']} credits a month, expected at most {max_monthly_cost}",
        f"their term fell from 360 to {paid_days:.1f} days",
        f"the daily renewal exits {renewal.returncode} with {renewal.stdout.decode().strip()[:200]}",
    ]


main(run_scenario)
