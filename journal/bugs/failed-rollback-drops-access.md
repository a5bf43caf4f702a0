# A failed `import --roll-back` removes the current bucket's manager, and later its grants

Status: fixed. Rank 3. Promises: X9. A regression of [reused-empty-target-strands-writes](reused-empty-target-strands-writes.md) and
[repeated-ambiguous-switch-keeps-grants](repeated-ambiguous-switch-keeps-grants.md).

**Found by** an independent model-run test of the import fixes.

**Symptom.** The current bucket has no majority, and a failed import's empty bucket has no running primary. `import --roll-back` stops at
`--max-cost`, and the primaries return. The bucket is still current, but has no manager. The next import exits 0 without its grants.

**Cause.** The unreadable empty bucket counts as a possible successor, in which the owner may have revoked them. So `record_lineage` removes
the manager and marks the grants as outdated, before the cost is checked.

**First fix.** Only for the finder's case, in which [one primary shows that the bucket is empty](empty-target-blocks-restore.md). Without one,
nothing tells it from a bucket that d96856e has filled.

**Failed attempts.** The first attempt for empty-target-blocks-restore made this script pass too, but let `manager revoke` succeed without
revoking. Rejected in design: removing access after the candidates are recorded, which is repeated-ambiguous-switch-keeps-grants again; and
checking the cost first, which leaves the bug for every later failure.

**Fix.** No bucket is a possible successor once the [lineage is recorded](../import-lineage.md), as it is for every new owner. Before that, an import
with an ambiguous lineage exits 4 and changes nothing.

**Test.** `failed_rollback_keeps_access_although_the_target_of_an_earlier_failure_is_unreachable` failed with the released program.
