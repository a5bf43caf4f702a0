# Providers without a bucket could set the time of another provider's receipts

Status: fixed. Rank 2. Promises: B6, E1.

**Found by** the independent check of the [disk confirmation](../disk-confirmation.md), by reading, and reproduced with seven providers.

**Symptom.** An honest primary restarts during a ledger outage. Four providers that hold no bucket report a ledger time that is an hour ahead. Its receipts
are dated 3,600 s late until the ledger returns, which postpones their deadlines. A false time in the past would backdate them.

**Cause.** The provider took the median of all witnesses and its own clock. That tolerates one liar, but registration is free, so liars can be the majority.

**First fix.** If two witnesses were within 2 s of the local clock, only such witnesses counted. A provider issues receipts in an outage only with both other primaries as witnesses,
so those two exist if they are honest. One liar still cannot confirm a wrong clock. With a wrong clock the majority still decided, so [a stricter rule](lying-witnesses-outvote-wrong-clock.md) replaced it.

**Test.** [A script](../../tests/known-bugs/fixed/lying-witnesses-misdate-receipts.py), which showed the bug before the fix.
