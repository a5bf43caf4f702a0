#!/usr/bin/env python3
"""Two imports that `--max-cost` ends, the second during an outage, must not cost the bucket its manager and grants.

CONTROL=1 omits the first import.
"""

from harness.archives import IS_CONTROL, Cluster, Device, main


def run_scenario():
    cluster = Cluster(provider_count=6)
    owner, guest, company = (Device(cluster, name) for name in ["owner", "guest", "company"])
    providers = ["--providers", cluster.format_providers(0, 1, 2)]
    other_providers = ["--providers", cluster.format_providers(2, 3, 4)]
    owner.run_json("init", *providers)
    owner.put_file("first.txt", b"first")
    guest_key = guest.run_json("key")["key"]
    owner.run_json("grant", guest_key)
    owner.run_json("manager", "set", company.run_json("account")["account"], "--any-operator")
    owner.run_json("export", "vault.archive")
    failing_import = ["import", "vault.archive", "--term", "900d", "--max-cost", 0]
    if not IS_CONTROL:
        result = owner.run_command(*failing_import, "--providers", cluster.format_providers(0, 1, 5), check=False)
        assert "above the maximum" in result.error_text, result.error_text
    for node in cluster.run_command("status")["nodes"]:
        if node["id"] not in cluster.provider_ids[2:5] and node["role"] == "provider":
            cluster.run_command("stop", node["name"])
    result = owner.run_command(*failing_import, *other_providers, "--roll-back", check=False)
    assert "above the maximum" in result.error_text, result.error_text
    cluster.run_command("up")
    failures = []
    if owner.run_json("manager")["delegation"] is None:
        failures.append("a failed import removed the manager of the current bucket")
    owner.run_json("import", "vault.archive", *other_providers)
    if guest_key not in str(owner.run_json("grants")):
        failures.append("an import with all primaries running dropped the grant")
    return failures


if __name__ == "__main__":
    main(run_scenario)
