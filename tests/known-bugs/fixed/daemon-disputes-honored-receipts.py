"""Ten entries are saved at once during a ledger outage of 35 s, and the daemon gets their receipts afterwards.

The outage pauses the deadline, so they are honored, and must cost the company nothing. CONTROL=1 omits the outage.
"""

import subprocess
import sys
import time
import urllib.error
import urllib.request
from contextlib import contextmanager
from decimal import Decimal

from harness.market import COMPANY, HOST, IS_CONTROL, join_ids, main, wait_until


@contextmanager
def run_daemon(network, *options):
    """Runs `account run` with `options`, and yields its URL."""
    address = f"{HOST}:{network.allocate_port_pair()}"
    command = ["bucketlog", "account", *COMPANY, "run", "--listen", address, *map(str, options)]
    with open(network.directory / "daemon.log", "ab") as log_file:
        process = subprocess.Popen(
            command, cwd=network.directory, env=network.environment, stdout=log_file, stderr=log_file
        )
    try:
        wait_until(lambda: send_request(f"http://{address}/metrics")[0] == 200, 30, "the daemon listens")
        yield f"http://{address}"
    finally:
        process.kill()
        process.wait()


def send_request(url, body=None, headers=None):
    """Returns the HTTP status and body. The status is None if the connection fails."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        response = opener.open(urllib.request.Request(url, body, headers or {}), timeout=30)
    except urllib.error.HTTPError as error:
        response = error
    except OSError:
        return None, ""
    return response.status, response.read().decode().strip()


def create_user(network, company, name):
    """Creates a bucket with one entry on the first three providers, paid and managed by `company`."""
    profile, options = ("--profile", name), ["--manager", company, "--providers", join_ids(network.providers[:3])]
    request = network.get_json(*profile, "init", "--request", *options)["request"]
    (network.directory / "requests.txt").write_text(request)
    network.run_command("account", *COMPANY, "create-buckets", "requests.txt")
    bucket = network.get_json(*profile, "init")["bucket"]
    network.run_command(*profile, "append", "-", stdin=b"saved entry")
    return bucket


def post_receipt(network, url, receipt):
    token = (network.directory / "account-state/token").read_text().strip()
    status, body = send_request(f"{url}/receipts", receipt, {"Authorization": f"Bearer {token}"})
    if status != 202:
        raise RuntimeError(f"POST /receipts answered {status}: {body}")


def run_scenario(network):
    network.start_nodes(3)
    create_user(network, network.create_account(COMPANY, 1000), "user")
    stopped_nodes, receipts = [] if IS_CONTROL else network.ledger_nodes, []
    for node in stopped_nodes:
        node.kill_process()
    for index in range(10):
        network.run_command("--profile", "user", "append", "-", "--receipt", "receipt.json", stdin=b"%d" % index)
        receipts.append((network.directory / "receipt.json").read_bytes())
    time.sleep(35)
    for node in stopped_nodes:
        node.start_process()
    wait_until(lambda: all(node.is_healthy() for node in network.ledger_nodes), 60, "the ledger is healthy")
    time.sleep(10)
    with run_daemon(network, "--daily-budget", 100, "--samples", 0) as url:
        for receipt in receipts:
            post_receipt(network, url, receipt)
        wait_until(lambda: not list(network.directory.glob("account-state/receipts/*.json")), 90, "no receipt is open")
    deposits = network.get_json("account", *COMPANY, "statement")["totals"].get("deposits_and_fees", {})
    lost_credits = Decimal(deposits.get("paid", 0)) - Decimal(deposits.get("received", 0))
    return lost_credits == 0, f"the company lost {lost_credits} credits in disputes of 10 honored receipts"


if __name__ == "__main__":
    sys.exit(main(run_scenario))
