"""A repair's cheap replacement has a full disk for 20 s. The repair must not select one at 100 times the price.

CONTROL=1 omits the full disk.
"""

import sys
import time

from harness.market import IS_CONTROL, USER, join_ids, main, wait_until


def restart_provider(provider, config_text):
    provider.kill_process()
    provider.config_file.write_text(config_text)
    provider.start_process()
    wait_until(provider.is_healthy, 30, "the provider is healthy")


def run_scenario(network):
    network.start_nodes(5)
    exiting, second, third, cheap, expensive = network.providers
    network.publish_offer(expensive, "1", "0.2")
    network.create_account(USER, 100)
    network.run_command(*USER, "init", "--providers", join_ids([exiting, second, third]))
    network.run_command(*USER, "append", "-", stdin=b"saved entry")
    network.run_command(*USER, "fund", "--term", "365d")
    config_text = cheap.config_file.read_text()
    if not IS_CONTROL:
        restart_provider(cheap, f"{config_text}min_free_bytes = {1 << 60}\n")
    network.run_operator_command(exiting, "exit")
    time.sleep(20)
    restart_provider(cheap, config_text)
    wait_until(lambda: network.get_json(*USER, "status")["epoch"] > 0, 60, "the repair has ended")
    status = network.get_json(*USER, "status")
    day_count = (status["limits"]["paid_until_ms"] / 1000 - time.time()) / 86400
    return day_count > 360, f"{day_count:.0f} of 365 paid days remain, at {status['monthly_cost']} credits per month"


sys.exit(main(run_scenario))
