# `delete-bucket` deleted the current bucket if a `switch` committed after its check

Status: fixed. Rank 1. Promises: X10, docs/reference/cli.md (`--current`).

**Found by** an independent model-run test of the clients.

**Symptom.** `delete-bucket $OLD` is delayed for 2 s. Another device runs `switch --bucket-index 0` and `put`. All exit 0, and the current
bucket is deleted with the file.

**Cause.** Only the client checked which bucket was current.

**Fix.** Without `--current`, the deletion is a replacement step with the generation from before the check. Any commit to the bucket
invalidates it, and the command exits 4.

**Failed attempts.** None.

**Cost.** A new ledger step.

**Test.** `deletion_that_was_decided_before_a_commit_to_the_bucket_is_rejected` failed with the step ahead of the generation's check.
`delete_bucket_fails_if_an_import_or_a_switch_commits_the_bucket_after_its_check` failed with a plain deletion in the command. The finder's script passes.
