# Buckets halted after their providers ran briefly without their volumes

Status: fixed. Rank 1. Promises: O8.

**Found by** an independent model-run test of the store.

**Symptom.** All primaries started on empty mount points, saved one write of a new bucket, and then got their volumes back. The old
buckets never resumed.

**Cause.** The ledger kept one position per provider. The empty disk's first signature, in any bucket, replaced it. The volume then
counted as rolled back in every bucket, and no primary could vouch for its votes.

**Fix.** Each incarnation declares itself to the ledger, which keeps the position before it. It claims each bucket that it has recovered
before it votes there. A returned volume still recovers every bucket. But if both peers are recovering too, it continues with its own
ballot, provided that it covers its own last position and that no other disk has claimed the bucket. One such primary suffices.
See [the protocol](../../crates/bucketlog-protocol/README.md#a-disk-that-returns).

The halt remains where another disk may have voted on all three primaries: in a bucket that [began on those disks](epoch-begun-without-volumes-halts.md), and in one that they
[recovered one after another](staggered-starts-without-volumes-halt.md). Such a bucket resumes when those disks are mounted again. It also remains if the other disk ran `d96856e`,
which claims nothing.

**Failed attempts.** None was built. Two designs were rejected:

- Trusting each unclaimed bucket at startup. A peer keeps only a provider's latest position, so a backup from the last second before a
  crash would pass where a normal recovery corrects it.
- Letting reporters record their reports in place of claims. It needs no ledger table, but its safety rests on an induction over every
  disk that any of the three providers has had.

**Cost.** The recovery of a bucket waits for one ledger commit, in batches of 1,024. The ledger keeps one row per incarnation, and one per
recovered bucket and provider. A registration takes two more ledger calls. The provider's record of its losses has a new version.

**Test.** `volumes_resume_the_buckets_in_which_no_other_disk_has_voted`, and the simulator's `volumes::*`. With the new path disabled, the
former and three of the latter failed. The other two show that backups and copies do not resume a bucket.
`bucketlog-sim model --returned-disks` checks the ballot rule for three primaries that restart at once, with one, two or three returned disks.

With the three restarts at independent times, the model finds a fork that uses only the earlier recovery rules: a primary finishes on a
report whose sender loses its state during the same attempt, as does the third primary. Three overlapping losses are outside the fault
model, and this change leaves that case as it was.
