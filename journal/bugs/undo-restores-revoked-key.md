# `switch --bucket-index` restored revoked keys and left two writable buckets

Status: fixed. Rank 1. Promises: A2, A5, X10, P5.

**Found by** an independent model-run test of imports.

**Symptom.** With the current bucket unavailable, the switch exited 0 and a revoked guest read and deleted files.

**Cause.** The switch discarded the error and took the target's own outdated policy.

**Fix.** It uses the [commit point](recover-selects-abandoned-import.md). A source without a majority is fenced on the
ledger, and the target then grants nothing, which the command says.

**Failed attempts.** None.

**Cost.** That of the [commit point](recover-selects-abandoned-import.md).

**Test.** `switch_from_an_unavailable_bucket_grants_nothing_and_replaces_it`. It was not run without the fix; the
reproduction script shows the symptom on d96856e.
