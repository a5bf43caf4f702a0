"""A provider restarts during a ledger outage with a clock that is an hour slow.

Its receipts must carry ledger time. It needs faketime. CONTROL=1 leaves every clock correct.
"""

from harness.ledger import run_main
from harness.witnesses import check_receipt_time

run_main(lambda network: check_receipt_time(network, clock_offset="-1h", liar_count=0, max_error_seconds=60))
