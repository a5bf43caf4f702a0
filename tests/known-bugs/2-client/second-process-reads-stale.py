"""read_latest must include a write that another process of the same device and DiskStore has seen saved, or fail.

With CONTROL=1 the reading process starts after the write.
"""

import signal
import sys
import time
import traceback

from harness.sdk import IS_CONTROL, Child, Cluster, run_command


def run_test():
    with Cluster() as cluster:

        def start_process(label):
            return Child(cluster, label, "second-process-reads-stale", cluster.network, cluster.directory / "state")

        reader = start_process("reader")
        run_command(reader, "append 0")
        time.sleep(2)
        lagging = cluster.providers[0]
        # Its peers close their links after 7.5 s, so no later message waits in its sockets.
        cluster.signal_nodes(signal.SIGSTOP, [lagging])
        time.sleep(12)
        if run_command(start_process("writer"), "append 1") != "Ok(1)":
            raise RuntimeError("entry 1 was not saved")
        cluster.signal_nodes(signal.SIGKILL, [name for name in cluster.pids if name != lagging])
        cluster.signal_nodes(signal.SIGCONT, [lagging])
        result = run_command(start_process("new reader") if IS_CONTROL else reader, "read_latest")
        return (
            result != "Ok(0)",
            f"after entry 1 was saved, read_latest returned {result[:60]}, expected Ok(1) or an error",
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
