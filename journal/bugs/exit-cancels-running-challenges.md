# A provider that has dropped blobs cancelled its running challenges with `provider exit`

Status: fixed. Rank 2. Promises: B7, E13, E17.

**Found by** an independent model-run test of faulty providers.

**Symptom.** A primary drops every blob, and exits 15 s into a liable challenge. The repair ends the epoch before the deadline. `audit` exits 4 with no
evidence, and the operator withdraws the whole stake. No data is lost.

**Cause.** `expire_challenges` cancelled a running or queued challenge when its epoch ended. Only an overdue one outlasted it.

**Fix.** From version 4 of the rules, the ledger records each liable challenge by provider and bucket when it is opened. Such a challenge outlasts its epoch, and
the provider's copy is not released before it ends. A primary that continues in the new epoch answers it against its latest checkpoint, as it does an overdue one.

**Failed attempts.** Rejected without being built: a dishonest operator can bypass a refusal in `provider exit`. Peers that delay the seal until the deadline would exceed
a small repair's 30 s timeout, and delay the third copy. Keeping the challenges without liability too would blame a lagging former primary, which cannot catch up.

**Cost.** A former primary that stays offline keeps up to 16 challenged buckets until `repair_delay_ms` after the challenge's start.

**Test.** `exit_does_not_cancel_a_liable_challenge`, `former_primary_is_released_once_it_has_passed_its_running_and_queued_challenges` and the others in `obligations.rs`.
[The script](../../tests/known-bugs/fixed/exit-cancels-running-challenges.py) covers it on real processes.
