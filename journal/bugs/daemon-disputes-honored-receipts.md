# After a ledger outage, the daemon disputes honored receipts and loses each deposit

Status: open. Rank 3. Found by an independent model-run test.

**Class:** lost credits.

**Trigger:** an ordinary fault. The ledger is down for 35 s. Ten entries are saved at once during it, and the daemon gets their receipts.

**Got:** the daemon disputes all ten. The ledger dismisses them as honored, and burns 0.01 credits for each. That is a week of a bucket's cost per receipt. By reading, many of them use up the day's budget, and then block real disputes.

**Expected:** no dispute, or a returned deposit.

**Cause:** `Bucket::confirm_honored` (bucketlog-client/src/disputes/mod.rs) compares the anchor's time with the receipt's time plus 30 s. The ledger's `find_timely_anchor` counts uptime instead, and `answer_dispute` refunds nothing because "the disputer could have known".

**Same mistake:** a device that resolves a stored receipt after such an outage. By reading, `confirm_honored` also asks only the current primaries, so it fails after a move of all three or a deletion.

**Repeats:** 2 of 2. The control, without the outage, loses nothing.

**Test** `tests/known-bugs/3-market/daemon-disputes-honored-receipts.py`, an expected failure.
