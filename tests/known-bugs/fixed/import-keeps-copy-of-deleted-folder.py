"""After `rm` of a shared folder has exited 0, no bucket may hold its contents.

It runs while `import` is suspended. With CONTROL=1 it follows the import.
"""

import os

from harness.migration import IS_CONTROL, Cluster, run_main
from harness.sweep import run_sweep


def run_trial(trial):
    trial.create_user("desktop", "laptop")
    identity, archive = trial.create_user("member"), trial.get_path("archive")
    trial.get_json("desktop", "put", "-", "Trip/plan", stdin=os.urandom(100_000))
    trial.get_json("desktop", "share", "Trip", identity)
    trial.get_json("desktop", "export", archive)
    _, removal = trial.run_interrupted(
        "desktop", ["import", archive], lambda: trial.run_command("laptop", "rm", "Trip"), 3
    )
    shares = trial.get_json("laptop", "shares")["shares"]
    buckets = {item["bucket"]: item for item in trial.get_json("laptop", "account", "buckets")["buckets"]}
    copies = [
        {key: value for key, value in buckets[share["bucket"]].items() if "byte" in key or key == "usage"}
        for share in shares
        if share["state"] == "detached"
    ]
    return removal.returncode != 0 or not copies, f"`rm` exited {removal.returncode}; remaining copies: {copies}"


def run_test():
    with Cluster(provider_count=3) as cluster:
        violations = run_sweep(cluster, run_trial, range(1, 2) if IS_CONTROL else range(30, 75))
        return not violations, violations[0] if violations else "no suspension point shows the bug"


run_main(run_test)
