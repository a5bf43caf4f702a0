"""After a retried append returns Saved, a restarted client must know that write, even if an earlier store write failed.

RLIMIT_FSIZE makes the store's writes fail during the first attempt only. With CONTROL=1 none fails.
"""

import resource
import sys
import traceback

from harness.sdk import IS_CONTROL, Child, Cluster, run_command


def run_test():
    with Cluster() as cluster:
        command = [
            "sh",
            "-c",
            'trap "" XFSZ; exec "$@"',
            "sh",
            "saved-but-not-stored",
            cluster.network,
            cluster.directory / "state",
        ]
        app = Child(cluster, "app", *command)
        run_command(app, "append 0")
        limits = resource.prlimit(app.process.pid, resource.RLIMIT_FSIZE)
        if not IS_CONTROL:
            resource.prlimit(app.process.pid, resource.RLIMIT_FSIZE, (0, limits[1]))
        run_command(app, "append 1")
        resource.prlimit(app.process.pid, resource.RLIMIT_FSIZE, limits)
        if run_command(app, "append 1") != "Ok(1)":
            raise RuntimeError("the retry did not return sequence 1")
        app.kill_process()
        app = Child(cluster, "restarted app", *command)
        known_size = run_command(app, "known")
        return (
            known_size == "Ok(2)",
            f"after Saved for entry 1 and a restart, the known log size is {known_size}, expected Ok(2)",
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
