"""One bad block and a disk stall that outlasts `repair_delay_ms` get an honest provider slashed.

CONTROL=1 omits the bad block.
"""

import os
import subprocess
import sys
import time
from decimal import Decimal

from harness.market import IS_CONTROL, USER, join_ids, main, wait_until

DISK_CALLS = "pread64,preadv,preadv2,pwrite64,pwritev,pwritev2,fsync,fdatasync"


def damage_journal_block(provider):
    """Inverts 4 KiB inside the first blob of 64 KiB of random bytes in the provider's journal."""
    for path in sorted((provider.directory / "data" / "journal").iterdir()):
        with open(path, "r+b") as segment:
            contents = segment.read(4 << 20)
            for offset in range(0, len(contents), 4096):
                if all(contents[start : start + 4096].count(0) < 40 for start in range(offset, offset + 12288, 4096)):
                    segment.seek(offset + 4096)
                    segment.write(bytes(byte ^ 255 for byte in contents[offset + 4096 : offset + 8192]))
                    return
    raise RuntimeError("the journal has no blob")


def run_scenario(network):
    market = {"repair_delay_ms": 30000, "unbonding_period_ms": 50000}
    network.start_nodes(4, market=market, provider_settings='audit_samples_per_second = 0\nscrub_interval = "0s"')
    network.create_account(USER, 10)
    network.run_command(*USER, "init", "--providers", join_ids(network.providers[:3]))
    for _ in range(4):
        network.run_command(*USER, "append", "-", stdin=os.urandom(65536))
    time.sleep(14)
    signer = network.get_json(*USER, "prove", 3)["checkpoint"]["signatures"][0]["signer"]
    provider = next(provider for provider in network.providers if provider.id == signer)
    if not IS_CONTROL:
        damage_journal_block(provider)
    injection = f"inject={DISK_CALLS}:delay_enter=150s"
    command = ["strace", "-qq", "-f", "-o", os.devnull, "-e", f"trace={DISK_CALLS}", "-e", injection]
    tracer = subprocess.Popen([*command, "-p", str(provider.process.pid)])
    try:
        time.sleep(1)
        network.run_command("account", *USER, "audit", provider.id, "--samples", 64, check=False)
        wait_until(lambda: network.get_listing(provider)["status"] == "evicted", 60, "the provider is evicted")
        wait_until(lambda: network.get_json(*USER, "status")["epoch"] > 0, 25, "the repair is active")
    finally:
        tracer.kill()
        tracer.wait()
    time.sleep(1)
    if provider.process.poll() is not None:
        provider.start_process()
    time.sleep(54)
    print((provider.directory / "node.log").read_text()[-1500:])
    listing = network.get_listing(provider)
    stake = Decimal(listing["finances"]["stake"])
    return listing["status"] != "evicted" and stake > 1400, f"status={listing['status']}, stake={stake} of 1500"


if __name__ == "__main__":
    sys.exit(main(run_scenario))
