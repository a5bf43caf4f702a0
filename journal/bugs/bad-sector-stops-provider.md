# A bad sector made a provider ask for consent to its own disk

Status: fixed. Rank 3. Promises: O3.

**Found by** an independent model-run test of the fix for [unrecorded-volumes-halt](unrecorded-volumes-halt.md), which caused it.

**Symptom.** After the runbook's `ddrescue` step, the provider exited and called its directory empty or old.

**Cause.** The sector held the incarnation's record, or the journal's end.

**Fix.** A store whose damage has removed its incarnation needs no consent.

**Failed attempts.** None. Waiving consent whenever the start counts agree was rejected: they also agree in an old copy of the whole node directory.

**Cost.** A zeroed last sector cannot be told from an old copy, and still needs `accept-disk`. The runbook's step and the message now say so.

**Test.** `provider_repairs_a_damaged_registration_without_consent`.
