# Lying witnesses could date the receipts of a provider with a wrong clock

Status: fixed. Rank 3. Promises: B6, E1.

**Found by** the independent check, as the remainder of [lying-witnesses-misdate-receipts](lying-witnesses-misdate-receipts.md).

**Symptom.** A provider restarts during a ledger outage, its clock is over 2 s from ledger time, and most of its witnesses report a false time. Its receipts
carry that time until the ledger returns.

**Cause.** Every registered provider can be a witness, and registration is free.

**Options.** Counting only staked witnesses needs the stake in the feed's provider record. A signature of the provider is no proof of a shared bucket, since any receipt contains one.

**Fix.** The provider waits for the ledger unless two witnesses confirm its clock and no two contradict it. Witnesses can therefore move its time by at most 2 s.
A wrong clock remains in use only if two liars report that same time and at most one honest witness answers the poll.

**Cost.** A restart in an outage now waits if the provider's clock is wrong, or if ledger time is over 2 s ahead of the clocks. Two liars can make it wait, as one already could with a false position.

**Test.** `witnesses_replace_the_ledger_only_if_two_confirm_the_local_clock_and_no_two_contradict_it`, and
[a script](../../tests/known-bugs/fixed/lying-witnesses-outvote-wrong-clock.py), which showed the bug before the fix.
