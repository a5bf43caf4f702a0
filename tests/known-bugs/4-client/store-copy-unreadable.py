"""A DiskStore must work while reads of one copy fail with EIO, as for a bad sector. It needs strace.

With CONTROL=1 that copy has wrong bytes instead.
"""

import os
import subprocess
import sys
import traceback

from harness.sdk import IS_CONTROL, Cluster


def run_test():
    with Cluster() as cluster:
        cluster.run_cli("init", profile="laptop")
        cluster.run_cli("append", "-", profile="laptop", stdin=b"first")
        [path] = cluster.directory.glob("laptop/networks/*/state/*-bucket-*.0")
        prefix = [
            "strace",
            "-f",
            "-o",
            os.devnull,
            "-P",
            path,
            "-e",
            "trace=read,pread64",
            "-e",
            "inject=read,pread64:error=EIO",
        ]
        subprocess.run([*prefix, "true"], check=True)
        if IS_CONTROL:
            path.write_bytes(os.urandom(path.stat().st_size))
            prefix = []
        exit_codes = {}
        for arguments in (["read", "0"], ["append", "-"], ["receipts"], ["export", cluster.directory / "archive"]):
            result = subprocess.run(
                [*prefix, "bucketlog", "--profile", cluster.directory / "laptop", *arguments],
                input=b"second",
                capture_output=True,
                env=cluster.environment,
                timeout=60,
            )
            print(result.stderr.decode(), end="")
            exit_codes[arguments[0]] = result.returncode
        return not any(exit_codes.values()), f"exit codes with one damaged copy: {exit_codes}"


if __name__ == "__main__":
    try:
        is_correct, message = run_test()
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS ERROR: {error}")
        sys.exit(2)
    print(("PASS: " if is_correct else "BUG: ") + message)
    sys.exit(0 if is_correct else 1)
