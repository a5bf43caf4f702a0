"""`revoke` must continue in the successor if an import commits while it runs.

strace delays one socket write of the command, and each attempt selects a later one. CONTROL=1 imports first.
"""

import subprocess
import time

from harness.archives import IS_CONTROL, PROCESSES, ROOT, Cluster, Device, main


def run_scenario():
    cluster = Cluster()
    key = Device(cluster, "guest").run_json("key")["key"]
    for write_index in range(2, 24, 2):
        laptop, desktop = Device(cluster, f"laptop-{write_index}"), Device(cluster, f"desktop-{write_index}")
        desktop.run_json("init", "--recover", stdin=laptop.run_json("init")["recovery_phrase"])
        laptop.run_json("grant", key)
        archive = f"{write_index}.archive"
        desktop.run_json("export", archive)
        if IS_CONTROL:
            desktop.run_json("import", archive)
        injection = f"inject=writev,sendto:delay_enter=2s:when={write_index}"
        command = ["strace", "-f", "-o", "/dev/null", "-e", injection, "bucketlog", *laptop.options, "revoke", key]
        PROCESSES.append(subprocess.Popen(command, cwd=ROOT, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE))
        time.sleep(0.5)
        desktop.run_json("import", archive)
        error_text = PROCESSES[-1].communicate(timeout=60)[1].decode().strip()
        exit_code, has_access = PROCESSES[-1].returncode, key in desktop.run_json("grants")["writers"]
        if exit_code == 1 or (exit_code == 0 and has_access):
            return [f"revoke exited {exit_code} (write {write_index}), has_access={has_access}: {error_text}"]
    return []


if __name__ == "__main__":
    main(run_scenario)
