"""A primary with a clock that is a minute slow restarts in a ledger outage, and most witnesses report a false time.

Its receipts must carry ledger time. It needs faketime. CONTROL=1 makes every witness report the correct time.
"""

from harness.ledger import run_main
from harness.witnesses import restart_among_lying_witnesses

run_main(lambda network: restart_among_lying_witnesses(network, is_clock_slow=True))
