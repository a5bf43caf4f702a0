# A former primary ignored an activation that followed a later abort

Status: fixed. Rank 4.

**Found by** an independent model-run test of the providers.

**Symptom.** After a restart with a pruned feed, a former primary kept serving its old epoch in place of `Moved`.

**Cause.** The abort of a later migration cleared its successor, and the activation then matched nothing.

**Fix.** That of [rejoin-from-pruned-feed](rejoin-from-pruned-feed.md), so the order of the records no longer matters.

**Failed attempts.** None.

**Cost.** None.

**Test.** `later_abort_does_not_hide_an_activation`. Without the fix the provider stays active.
