"""A renewal that can wait 30 days must not use up the budget for sign-ups.

The bucket costs 0.017 credits a day, and the budget is 1, so a whole term exceeds the budget.
CONTROL=1 omits the larger quota.
"""

import subprocess
import sys
import time
import urllib.error
import urllib.request

from harness.market import COMPANY, HOST, IS_CONTROL, USER, main, sign_up_user, wait_until

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def send_request(url, body=None, token=""):
    try:
        response = OPENER.open(urllib.request.Request(url, body, {"Authorization": f"Bearer {token}"}), timeout=30)
    except urllib.error.HTTPError as error:
        response = error
    return response.status, response.read().decode().strip()[:300]


def run_scenario(network):
    network.start_nodes(3)
    company = network.create_account(COMPANY, 1000)
    sign_up_user(network, company, network.providers)
    if not IS_CONTROL:
        network.create_account(USER, 100)
        network.run_command(*USER, "fund", "--quota", "12GiB", "--term", "30d")
    address = f"{HOST}:{network.allocate_port_pair()}"
    options = [
        "--listen",
        address,
        "--daily-budget",
        "1",
        "--max-monthly-cost",
        "0.55",
        "--term",
        "200d",
        "--samples",
        "0",
    ]
    command = ["bucketlog", "account", *COMPANY, "run", *options]
    daemon = subprocess.Popen(command, cwd=network.directory, env=network.environment, stderr=subprocess.DEVNULL)
    try:
        token_file = network.directory / "account-state/token"
        wait_until(token_file.exists, 30, "the daemon has a token")
        time.sleep(8)
        request = network.get_json("--profile", "second", "init", "--request", "--manager", company)["request"]
        status, body = send_request(f"http://{address}/sign-ups", request.encode(), token_file.read_text().strip())
        health = send_request(f"http://{address}/health")
        return status == 200, f"POST /sign-ups: {status} {body}; /health: {health}"
    finally:
        daemon.kill()
        daemon.wait()


sys.exit(main(run_scenario))
