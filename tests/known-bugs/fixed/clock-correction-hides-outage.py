"""The ledger's clock is set back by the length of an outage, and a receipt from just after it is saved late without evidence.

It needs faketime. CONTROL=1 omits the error of the clock.
"""

# Race: the receipt must be issued within about 4 s of the end of the outage.

from harness.clocks import check_receipt_after_outage
from harness.migration import IS_CONTROL, run_main

run_main(lambda: check_receipt_after_outage(0 if IS_CONTROL else 40, None))
