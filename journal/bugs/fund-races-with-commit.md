# `fund` paid only for a bucket that an import replaced meanwhile

Status: fixed. Rank 2. Promises: X10, Decision 2.

**Found by** reading the code, and reproduced with the test below.

**Symptom.** `fund --term 300d` exits 0, and the current bucket keeps its 30 days.

**Cause.** The command checked for a successor only before its payment.

**Fix.** Like `manager`, it checks afterwards too, and repeats in the successor. `--max-cost` and the printed cost cover both payments.

**Failed attempts.** None.

**Cost.** One more ledger query. The first payment returns with `delete-bucket`, as a warning says. `account fund` pays for exactly the
buckets that it names.

**Test.** `fund_pays_for_a_successor_that_is_committed_while_it_runs` failed without the fix.
