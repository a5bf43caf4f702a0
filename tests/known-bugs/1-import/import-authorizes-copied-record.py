"""After an import, a writer's copy of another guest's `rm` record discards versions.

CONTROL=1 leaves out the import that follows the copy.
"""

import subprocess

from harness.archives import IS_CONTROL, PROCESSES, Cluster, Device, main


def run_scenario():
    cluster = Cluster()
    owner, deleter, writer = (Device(cluster, name) for name in ["owner", "deleter", "writer"])
    owner.run_json("init")
    for guest, options in [(deleter, ["--delete"]), (writer, [])]:
        invitation = owner.run_json("grant", guest.run_json("key")["key"], *options)["invitation"]
        guest.run_json("join", invitation, "--owner", owner.run_json("key")["key"])
    owner.put_file("note", b"text")
    version = owner.run_json("export", "first.archive")["size"] - 1
    command = ["import-authorizes-copied-record", *writer.options]
    PROCESSES.append(copier := subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    copier.stdout.readline()
    deleter.run_json("rm", "note")
    copier.stdout.readline()
    owner.run_json("import", "first.archive", "--roll-back")
    copier.communicate()
    if copier.returncode != 0:
        raise RuntimeError(f"the copier exited {copier.returncode}")
    arguments = ["get", "note", "-", "--version", version]
    owner.run_command(*arguments)
    if not IS_CONTROL:
        owner.run_json("export", "second.archive")
        owner.run_json("import", "second.archive")
    result = owner.run_command(*arguments, check=False)
    return [] if result.stdout == b"text" else [f"the restored version is gone: {result.error_text}"]


main(run_scenario)
