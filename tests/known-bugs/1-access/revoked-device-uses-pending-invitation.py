"""A device that is revoked between `share` and `accept` has no access to the folder. CONTROL=1 accepts first."""

from harness.ledger import IS_CONTROL, run_main
from harness.shares import Share


def run_test(network):
    share = Share(network)
    if IS_CONTROL:
        share.accept_invitation()
    network.run_json("devices", "revoke", "phone", profile="laptop")
    return share.check_revoked_phone()


run_main(run_test)
