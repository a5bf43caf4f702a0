"""After `devices revoke --with-enrolled`, a rollback must not silently attach the thief's folder again.

The stolen phone accepts the thief's folder before the backup. With CONTROL=1 it does so after the backup.
"""

from harness.migration import IS_CONTROL, Cluster, run_main


def run_test():
    with Cluster(provider_count=3) as cluster:
        phrase = cluster.get_json("desktop", "init", "--device-name", "desktop")["recovery_phrase"].encode()
        cluster.get_json("phone", "init", "--recover", "--device-name", "phone", stdin=phrase)
        identity = cluster.get_json("desktop", "identity")["identity"]
        cluster.get_json("other", "init")
        cluster.get_json("other", "put", "-", "Trip/plan", stdin=b"plan")
        invitation = cluster.get_json("other", "share", "Trip", identity)["invitation"]
        if not IS_CONTROL:
            cluster.get_json("phone", "accept", invitation, "Notes")
        cluster.get_json("desktop", "export", "vault.archive")
        cluster.get_json("phone", "accept", invitation, "Notes")
        revocation = cluster.get_json("desktop", "devices", "revoke", "phone", "--with-enrolled")
        result = cluster.run_command("desktop", "import", "vault.archive", "--roll-back")
        cluster.get_json("desktop", "put", "-", "Notes/passwords", stdin=b"secret")
        is_leaked = cluster.run_command("other", "get", "Trip/passwords", "-").stdout == b"secret"
        is_named = b"Notes" in result.stdout + result.stderr
        return is_named or not is_leaked, (
            f"left_folders = {revocation.get('left_folders')}; import exited {result.returncode} and names the folder: "
            f"{is_named}; the thief reads a later file: {is_leaked}"
        )


run_main(run_test)
