# Primaries that did not know a lost migration consented to a resumption

Status: fixed. Rank 1. Found by an independent model-run test of [the previous fix](resumption-after-ledger-loss-forks-bucket.md). The code before that fix forked too.

**Symptom.** One old primary was down during a migration, and the other two missed its activation. The new primaries saved a write and stopped, and the ledger lost the request. A second old primary then started with an empty disk.
The bucket resumed on the old primaries, and replaced that write.

**Cause.** A primary that knows no target takes the resumption for a lost change of the plan, whose target is the old primaries. It counted the `ReportInactive` of a peer that knew the real target, because the report named none.

**Fix.** The report names the sender's target, and does not count for another one.

**Wrong guess.** Requiring equal targets stalled `sealed_bucket_resumes_with_a_dead_primary_and_a_restart_after_the_reports`. A primary that has all three reports replaces its target by the old primaries, and its peers may still need its report.
A report that names the old primaries therefore always counts.

**Cost.** 96 bytes in a message of link protocol 3. If only one old primary knows the lost target, the bucket waits for a restoration.

**Test.** `primary_that_does_not_know_the_lost_target_gives_no_consent_to_a_resumption`. It failed without the fix.
