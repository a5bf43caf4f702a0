# The new client could not salvage from nodes of d96856e

Status: fixed. Rank 3. Promises: X1, X11.

**Found by** an independent model-run test of the fixes to export and salvage.

**Symptom.** The salvage failed on the ledger's "Unexpected variant tag", or on the provider's "not implemented".

**Cause.** The fixes for [known-stale-export-exits-0](known-stale-export-exits-0.md) and
[known-salvage-drops-last-round](known-salvage-drops-last-round.md) added two requests, and required answers to both. No release
had this.

**Fix.** A node that does not know the request counts as having nothing to add. An owner cannot make the operator of its last copy
upgrade.

**Failed attempts.** None.

**Cost.** From such nodes, a salvage lacks the unfinished round.

**Test.** `provider_without_read_pending_yields_its_log` and `ledger_without_the_query_for_posted_checkpoints_permits_a_salvage`, against
mocks of the released services. Both failed without the fix. The case that showed it was run again against d96856e, and passed.
