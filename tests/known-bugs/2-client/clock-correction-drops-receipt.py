"""A write that is saved 40 s after its receipt must yield evidence, also if the device's clock was corrected meanwhile.

It needs faketime. With CONTROL=1 the clock is right throughout.
"""

import re
import signal
import subprocess
import sys
import time
import traceback

from harness.sdk import IS_CONTROL, Cluster


def run_test():
    with Cluster() as cluster:
        cluster.run_cli("init", profile="laptop")
        receipt_file = cluster.directory / "receipt.json"
        cluster.run_cli("append", "-", "--receipt", receipt_file, profile="laptop", stdin=b"first")
        leader_id = re.search(r'"proposer":\s*"(\w+)"', receipt_file.read_text())[1]
        receipt_file.unlink()
        followers = [node["name"] for node in cluster.nodes if node["role"] == "provider" and node["id"] != leader_id]
        cluster.signal_nodes(signal.SIGSTOP, followers)
        command = [
            "faketime",
            "-m",
            "--exclude-monotonic",
            "-f",
            "+0" if IS_CONTROL else "+2m",
            "bucketlog",
            "--profile",
            cluster.directory / "laptop",
            "--timeout",
            "500ms",
            "append",
            "-",
            "--receipt",
            receipt_file,
        ]
        result = subprocess.run(command, input=b"late", capture_output=True, env=cluster.environment, timeout=60)
        if result.returncode != 4 or not receipt_file.exists():
            raise RuntimeError(f"expected exit code 4 and a receipt, got {result}")
        time.sleep(40)
        cluster.signal_nodes(signal.SIGCONT, followers)
        time.sleep(5)
        report = cluster.run_json("dispute", "--evidence-dir", cluster.directory / "evidence", profile="laptop")
        return (
            len(report["evidence"]) > 0,
            f"`dispute` wrote {len(report['evidence'])} evidence files, expected 1; honored_count is {report['honored_count']}",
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
