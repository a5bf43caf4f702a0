# A provider that has dropped blobs cancels its running challenges with `provider exit`

Status: open. Rank 2. Promises: B7, E13, E17.

**Found by** an independent model-run test of faulty providers.

**Symptom.** A primary drops every blob, and exits 15 s into a liable challenge. The repair ends the epoch before the deadline. `audit` exits 4 with no
evidence, and the operator withdraws the whole stake. No data is lost.

**Cause.** `expire_challenges` cancels a running challenge when its epoch ends. Only an overdue one outlasts it.

**Attempts.** A build that keeps liable challenges running passed the script: `audit` exited 3, and the provider was slashed by 500 credits. It was not
adopted, because it changes the replay of the ledger's log and so needs a new version of the rules. It is also incomplete, by reading: `release_copies` must
wait for running challenges too, or an honest former primary deletes the copy that it needs for its answer and is slashed.

Rejected without being built: a dishonest operator can bypass a refusal in `provider exit`. Peers that delay the seal until the deadline would exceed
a small repair's 30 s timeout, and delay the third copy.

**Test.** [An expected failure](../../tests/known-bugs/2-rules/exit-cancels-running-challenges.py).
