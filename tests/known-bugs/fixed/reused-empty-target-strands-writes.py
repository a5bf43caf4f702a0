"""`import` must not strand the writes of a bucket that d96856e has filled after an upgraded import left it empty.

CONTROL=1 omits the import that `--max-cost` ends.
"""

from harness.archives import IS_CONTROL, Cluster, Device, main


def run_scenario():
    cluster = Cluster(provider_count=5)
    upgraded, old = Device(cluster, "upgraded"), Device(cluster, "old", "bucketlog-d96856e")
    providers = ["--providers", cluster.format_providers(0, 1, 2)]
    old.run_json("init", "--recover", stdin=upgraded.run_json("init", *providers)["recovery_phrase"])
    upgraded.put_file("first.txt", b"first")
    old.run_json("export", "vault.archive")
    if not IS_CONTROL:
        result = upgraded.run_command(
            "import", "vault.archive", *providers, "--term", "900d", "--max-cost", 0, check=False
        )
        assert result.returncode == 1, result.error_text
    old.run_json("import", "vault.archive", *providers)
    upgraded.put_file("second.txt", b"second")
    upgraded.run_json("switch")
    nodes = cluster.run_command("status")["nodes"]
    for name in [node["name"] for node in nodes if node["id"] in cluster.provider_ids[:2]]:
        cluster.run_command("stop", name)
    result = upgraded.run_command(
        "import", "vault.archive", "--providers", cluster.format_providers(2, 3, 4), check=False
    )
    if result.returncode != 0:
        return []
    paths = [item["path"] for item in upgraded.run_json("ls", "/")["files"]]
    return [] if "second.txt" in paths else [f"import without --roll-back exited 0, and the bucket has only {paths}"]


if __name__ == "__main__":
    main(run_scenario)
