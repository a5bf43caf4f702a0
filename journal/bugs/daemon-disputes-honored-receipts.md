# After a ledger outage, the daemon disputed honored receipts and lost each deposit

Status: fixed. Rank 3. Found by an independent model-run test.

**Symptom.** The ledger is down for 35 s. Ten entries are saved at once during it, and the daemon gets their receipts. It disputed all ten. The ledger dismissed them as honored, and burned 0.01 credits for each,
which is a week of a bucket's cost. A device that resolved a stored receipt did the same.

**Cause.** The SDK compared the anchor's time with the receipt's time plus 30 s. The ledger counts uptime instead, and refunds nothing if "the disputer could have known".

**Fix.** The SDK applies the ledger's rule. For an anchor after those 30 s, it asks the ledger for the downtime in between (`MarketQuery::Downtime`). If the entry is saved and has no anchor yet, it searches again every 5 s until 28 s of uptime have passed.
After a migration or a deletion, the providers with the timely anchor cannot be asked, so such a dismissal now costs the fee of 0.001 credits instead of the deposit.

**Rejected without being built.** A refund for every anchor that only downtime made timely still costs the fee, and a place in the provider's queue, for each receipt of an outage. A full refund makes a flood of such disputes free.

**Test.** [The script](../../tests/known-bugs/fixed/daemon-disputes-honored-receipts.py), and `dispute_of_an_honored_receipt_costs_only_the_fee_once_the_bucket_has_moved`. Both fail without the fix.

**Cost.** A new query, which a ledger of 0.4 does not answer. A receipt whose entry was saved late is disputed after one more search, which takes up to 4 s.
