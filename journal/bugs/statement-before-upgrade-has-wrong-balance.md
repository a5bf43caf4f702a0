# A statement had a wrong opening balance for days before the upgrade

**Found by** an independent model-run test.

**Symptom.** It opened with the balance after a payment of 0.3, and listed no payment.

**Cause.** Days without a row counted as days without payments.

**Fix.** The ledger stores from when it has recorded payments, and `account statement` starts there and says so. Version 4 of the rules did not store its adoption, so its first recorded day stands for that.

**Cost.** The adoption of version 5 of the rules scans the recorded days once. A statement takes one more query, which is new in the protocol. That was not measured.

**Test.** `statements_start_with_the_first_day_that_the_ledger_has_recorded`.
