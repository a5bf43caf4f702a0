# Old primaries that all lack a lost migration's target resume the bucket

Status: open. Rank 1. Found by an independent model-run test of [the previous fix](uninformed-primaries-consent-to-fork.md). The code before that fix forks too.

**Symptom.** One old primary is down during a migration. After an accepted ledger loss, the other two lose their disks in turn. While the new primaries are down, the old ones resume, and replace a saved write.

**Cause.** All three take the resumption for a lost change of the plan, whose target is the old primaries, and so count each other's reports.

**Not attempted.** A primary could record whether it has ever seen its successor opened as a migration, and otherwise give no consent. A lost change of the plan would then need one informed primary more.

**Test.** `bucket_does_not_resume_if_no_primary_knows_the_lost_target`, an expected failure.
