# A reordering of the primaries could raise the payer's limit

Status: fixed. Rank 4. Promises: C4. Found by an independent model-run test, by reading.

**Symptom.** The owner moves a bucket to higher prices, and lists its primaries in another order. The payer then replaces one primary by another with equal prices, and its renewals cost more than it had accepted.

**Cause.** The accepted prices are stored by position. Only the payer's own moves reordered them.

**Fix.** Under version 5 of the rules, every move does. A joining primary inherits the accepted prices of a leaving one.

**Test.** `accepted_prices_follow_their_primaries_when_the_owner_reorders_them` fails without the fix.

**Cost.** None. Rows that earlier rules have misordered stay so until the payer accepts prices again.
