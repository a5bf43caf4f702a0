# A migration ended a continuing primary's recovery period early

Status: fixed. Rank 3. Promises: E7.

**Found by** an independent model-run test of the providers.

**Symptom.** An honest primary was still copying after a disk loss when the bucket migrated to a set that kept it. An audit then yielded verdicts against it.

**Cause.** The provider ended its period once no bucket had forgotten votes. A new epoch has none, even while its log is missing.

**Fix.** A bucket also counts as recovering while the log of an active primary has not reached its epoch.

**Failed attempts.** None was built. Keeping the bucket's recovery open in the new epoch would make its votes wait for both peers.

**Cost.** The copy of a newly activated bucket can prolong a period, within the ledger's allowance.

**Test.** `activation_does_not_end_the_recovery_period_before_the_copy`. Without the fix the period has ended.
