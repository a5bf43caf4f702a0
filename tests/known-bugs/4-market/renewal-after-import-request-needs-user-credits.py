"""A company's user without credits must be able to import after the company has submitted its request.

The daemon renews the old bucket between the submission and the import. CONTROL=1 imports at once.
"""

import subprocess
import sys
import time

from harness.market import COMPANY, HOST, IS_CONTROL, USER, main, sign_up_user, wait_until


def run_scenario(network):
    network.start_nodes(3, market={"billing_period_ms": 1000, "initial_term_ms": 40_000})
    sign_up_user(network, network.create_account(COMPANY, 1000), network.providers)
    options = [
        "--listen",
        f"{HOST}:{network.allocate_port_pair()}",
        "--daily-budget",
        "500",
        "--term",
        "40s",
        "--interval",
        "1s",
    ]
    command = ["bucketlog", "account", *COMPANY, "run", "--samples", "0", *options]
    daemon = subprocess.Popen(command, cwd=network.directory, env=network.environment, stderr=subprocess.DEVNULL)
    try:
        network.run_command(*USER, "append", "-", stdin=b"entry")
        network.run_command(*USER, "export", "vault.archive")
        old_bucket = network.get_json(*USER, "status")["bucket"]

        def get_term_end():
            buckets = network.get_json("account", *COMPANY, "buckets", "--no-usage")["buckets"]
            return next(item["limits"]["paid_until_ms"] for item in buckets if item["bucket"] == old_bucket)

        term_end = get_term_end()
        time.sleep(10)
        request = network.get_json(*USER, "import", "vault.archive", "--request")["request"]
        (network.directory / "requests.txt").write_text(request)
        network.run_command("account", *COMPANY, "create-buckets", "requests.txt")
        if not IS_CONTROL:
            wait_until(lambda: get_term_end() > term_end, 30, "the old bucket is renewed")
        result = network.run_command(*USER, "import", "vault.archive", check=False)
        return result.returncode == 0, f"import exits {result.returncode}: {result.stderr.decode().strip()[-220:]}"
    finally:
        daemon.kill()
        daemon.wait()


sys.exit(main(run_scenario))
