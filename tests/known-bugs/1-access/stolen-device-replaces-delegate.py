"""`devices revoke` ends a device's access to a folder whose delegate it has replaced. CONTROL=1 revokes with the phrase."""

from harness.ledger import IS_CONTROL, run_main
from harness.shares import Share


def run_test(network):
    share = Share(network)
    share.accept_invitation()
    share.run_as_phone("replace")
    options = ["--use-phrase"] if IS_CONTROL else []
    network.run_json("devices", "revoke", "phone", *options, profile="laptop", input=share.phrase)
    return share.check_revoked_phone()


run_main(run_test)
