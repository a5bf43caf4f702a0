# Providers without a bucket could set the time of another provider's receipts

Status: fixed for a provider with a correct clock. Rank 2. Promises: B6, E1.

**Found by** the independent check of the [disk confirmation](../disk-confirmation.md), by reading, and reproduced with seven providers.

**Symptom.** An honest primary restarts during a ledger outage. Four providers that hold no bucket report a ledger time that is an hour ahead. Its receipts
are dated 3,600 s late until the ledger returns, which postpones their deadlines. A false time in the past would backdate them.

**Cause.** The provider took the median of all witnesses and its own clock. That tolerates one liar, but registration is free, so liars can be the majority.

**Fix.** If two witnesses are within 2 s of the local clock, only such witnesses count. A provider issues receipts in an outage only with both other primaries as witnesses,
so those two exist if they are honest. One liar still cannot confirm a wrong clock. [With a wrong clock](lying-witnesses-outvote-wrong-clock.md) the majority still decides.

**Test.** `majority_of_witnesses_overrides_the_local_clock_unless_two_confirm_it`, and
[a script](../../tests/known-bugs/fixed/lying-witnesses-misdate-receipts.py), which showed the bug before the fix.
