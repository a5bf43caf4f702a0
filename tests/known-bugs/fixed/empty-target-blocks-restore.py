#!/usr/bin/env python3
"""The empty bucket of an import that `--max-cost` ended must not block a restore after the loss of two primaries.

CONTROL=1 omits that import.
"""

from concurrent.futures import ThreadPoolExecutor

from harness.archives import IS_CONTROL, Cluster, Device, main


def run_scenario():
    cluster = Cluster(provider_count=5)
    owner, second, recovered = (Device(cluster, name) for name in ["owner", "second", "recovered"])
    providers = ["--providers", cluster.format_providers(0, 1, 2)]
    phrase = owner.run_json("init", *providers)["recovery_phrase"]
    second.run_json("init", "--recover", stdin=phrase)
    owner.put_file("first.txt", b"first")
    owner.run_json("export", "vault.archive")
    if not IS_CONTROL:
        result = owner.run_command(
            "import", "vault.archive", *providers, "--term", "900d", "--max-cost", 10, check=False
        )
        assert result.returncode == 1, result.error_text
    for node in cluster.run_command("status")["nodes"]:
        if node["id"] in cluster.provider_ids[:2]:
            cluster.run_command("stop", node["name"])
    commands = [
        (recovered, ["init", "--recover"]),
        (second, ["fund", "--term", "90d"]),
        (owner, ["import", "vault.archive", "--providers", cluster.format_providers(2, 3, 4)]),
    ]
    with ThreadPoolExecutor() as pool:
        results = list(pool.map(lambda item: item[0].run_command(*item[1], stdin=phrase, check=False), commands))
    return [
        f"{arguments[0]} exited {result.returncode}: {result.error_text[:160]}"
        for (_, arguments), result in zip(commands, results, strict=True)
        if result.returncode != 0
    ]


if __name__ == "__main__":
    main(run_scenario)
