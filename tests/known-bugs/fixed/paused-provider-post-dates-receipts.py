"""While ledger time is ahead of the ledger's clocks, a receipt from just after an outage is saved late without evidence.

TRIGGER=pause (default) pauses the providers during the outage. TRIGGER=fast leaves their clocks 20 minutes ahead.
It needs faketime. CONTROL=1 omits TRIGGER.
"""

import os

from harness.clocks import check_receipt_after_outage
from harness.migration import IS_CONTROL, run_main

run_main(lambda: check_receipt_after_outage(600, None if IS_CONTROL else os.environ.get("TRIGGER", "pause")))
