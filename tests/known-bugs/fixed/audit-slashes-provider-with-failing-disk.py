"""One disk fault damages about 26 blobs, and an audit finds them first. The provider must not be slashed.

The scrub and the peers' audits are off, because on a full disk they take days to reach a given blob. CONTROL=1 damages 8.
"""

import os
import sys
import time

from harness.market import COMPANY, IS_CONTROL, USER, main, sign_up_user

BLOB_COUNT, BLOB_BYTES, BLOCK_BYTES = 40, 20_000, 4096


def run_scenario(network):
    network.start_nodes(3, provider_settings='scrub_interval = "0s"\naudit_samples_per_second = 0\n')
    sign_up_user(network, network.create_account(COMPANY, 1000), network.providers)
    for _ in range(BLOB_COUNT):
        network.run_command(*USER, "append", "-", stdin=os.urandom(BLOB_BYTES))
    # Peers supply a recent entry without a declaration.
    time.sleep(15)
    provider = network.providers[0]
    [path] = (provider.directory / "data/journal").glob("*.segment")
    with open(path, "r+b") as file:
        for index in range(8 if IS_CONTROL else 26):
            file.seek(100_000 + index * 6 * BLOCK_BYTES)
            file.write(os.urandom(BLOCK_BYTES))
        file.flush()
        os.fsync(file.fileno())
    audit = network.run_command(
        "account", *COMPANY, "audit", provider.id, "--samples", 1000, check=False, timeout_seconds=400
    )
    time.sleep(10)
    slashed = network.get_json("provider", "status", "--id", provider.id)["finances"]["total_slashed"]
    return float(slashed) == 0, f"the audit exited {audit.returncode}, and {slashed} credits were slashed"


sys.exit(main(run_scenario))
