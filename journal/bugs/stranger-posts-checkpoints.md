# Any key could use up a bucket's posted checkpoints

Status: fixed. Rank 4. Promises: I5.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** The owner's `status --publish` failed.

**Cause.** The command lacked its sender.

**Fix.** Only the owner uses the allowance. Others pay the operation fee.

**Failed attempts.** None.

**Cost.** A new command in the Raft log. A guest needs credits to publish.

**Test.** `stranger_without_credits_cannot_post_a_checkpoint`.
