"""Reading 1,100 entry headers must not make appends fail. With CONTROL=1 the program reads whole entries."""

import sys
import traceback

from harness.sdk import Child, Cluster


def run_test():
    with Cluster() as cluster:
        program = Child(cluster, "app", "headers-block-appends", cluster.network, cluster.directory / "state")
        failure_count = int(program.wait_for_line("failure_count|^Error", 400).split()[1])
        return failure_count == 0, f"{failure_count} of 6 appends failed on a healthy cluster"


if __name__ == "__main__":
    try:
        is_correct, message = run_test()
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS ERROR: {error}")
        sys.exit(2)
    print(("PASS: " if is_correct else "BUG: ") + message)
    sys.exit(0 if is_correct else 1)
