#!/usr/bin/env python3
"""Offline, the notes example must list its cached notes and apply their removal, also if the bucket has a 3 MB file.

CONTROL=1 makes that file small.
"""

import os
import sys
import time

from harness.sdk import IS_CONTROL, Child, Cluster


def main():
    with Cluster() as cluster:
        phrase = cluster.run_json("init", profile="desktop")["recovery_phrase"]
        for name, contents in [("attachment", os.urandom(10 if IS_CONTROL else 1_500_000).hex()), ("todo", "milk")]:
            (cluster.directory / name).write_text(contents)
            cluster.run_cli("put", cluster.directory / name, profile="desktop")
        command = ["notes", cluster.network, cluster.directory / "phone"]
        app = Child(cluster, "online", *command, phrase)
        app.wait_for_line('"todo": "milk"')
        time.sleep(2)
        app.process.stdin.close()
        app.process.wait(30)
        for name in cluster.providers:
            cluster.run_cluster_command("stop", name)
        app = Child(cluster, "offline", *command)
        failures = []
        if not app.wait_for_line('"todo": "milk"', timeout=70, is_required=False):
            failures.append("the cached note was not listed within 70 s offline")
        app.send_line("todo:")
        app.wait_for_line('"todo" was removed', timeout=150)
        cluster.start_nodes(cluster.providers)
        app.wait_for_line('"todo" is saved', timeout=90)
        if "todo" in cluster.read_files("desktop"):
            failures.append("its removal was reported as saved, but the bucket still has it")
    print("BUG: " + "; ".join(failures) if failures else "OK")
    return bool(failures)


if __name__ == "__main__":
    sys.exit(main())
