# Old primaries that all lacked a lost migration's target resumed the bucket

Status: fixed. Rank 1. Found by an independent model-run test of [the previous fix](uninformed-primaries-consent-to-fork.md). The code before that fix forked too.

**Symptom.** One old primary was down during a migration. After an accepted ledger loss, the other two lost their disks in turn. While the new primaries were down, the old ones resumed, and replaced a saved write.

**Cause.** The ledger sent the `Opened` record of its `UnconfirmedResumption` to the primaries. All three took it for a lost change of the plan, whose target is the old primaries, and so counted each other's reports.

**Fix.** That record stays in the history, but is in no feed. A primary's successor is therefore always a migration that the ledger has really opened. A primary without one still reports that it has not been active, and never consents.

**Wrong guess.** A primary was to record whether it had learned of its successor before the seal. After a disk loss, the feed delivers the resumption before any peer delivers the seal, so that order proves nothing.

**Cost.** A lost change of the plan needs two old primaries that saw it opened, as any other lost migration does.

**Test.** `bucket_does_not_resume_if_no_primary_knows_the_lost_target` failed without the fix, and the script of the report passed twice with it. `sealed_bucket_resumes_although_a_continuing_primary_has_missed_the_lost_migration` covers the report.
