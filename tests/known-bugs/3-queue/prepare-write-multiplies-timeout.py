"""Offline, flush_queue must fail within a few read_timeouts (10 s), also after 30 keystrokes that call prepare_write.

With CONTROL=1 there is one keystroke.
"""

import sys
import time
import traceback

from harness.sdk import IS_CONTROL, Child, Cluster


def run_test():
    with Cluster() as cluster:
        cluster.run_cli("init", profile="laptop")
        cluster.run_cluster_command("down")
        app = Child(cluster, "app", "prepare-write-multiplies-timeout", cluster.network, cluster.directory / "laptop")
        for line in ["open note"] + ["keystroke"] * (1 if IS_CONTROL else 30) + ["queue note text"]:
            app.send_line(line)
            app.wait_for_line("^done")
            time.sleep(0.1)
        start_time = time.monotonic()
        app.send_line("flush")
        has_ended = bool(app.wait_for_line("^done", 65, is_required=False))
        return (
            has_ended,
            f"flush_queue {'ended' if has_ended else 'was still waiting'} after {time.monotonic() - start_time:.0f} s",
        )


if __name__ == "__main__":
    try:
        is_correct, message = run_test()
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS ERROR: {error}")
        sys.exit(2)
    print(("PASS: " if is_correct else "BUG: ") + message)
    sys.exit(0 if is_correct else 1)
