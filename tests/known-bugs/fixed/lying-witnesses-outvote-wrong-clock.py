"""A provider with a slow clock restarts during a ledger outage, and most witnesses report a false time.

Its receipts must carry ledger time. It needs faketime. CONTROL=1 leaves every clock correct.
"""

from harness.ledger import run_main
from harness.witnesses import check_receipt_time

run_main(lambda network: check_receipt_time(network, clock_offset="-1m", liar_count=4))
