# Peer audits time out behind proposals, and honest primaries get verdicts

Status: fixed. Rank 3. Promises: none.

**Found by** an independent model-run test of the core's promises.

**Symptom.** With peer links of 1 Mbit/s under load, the providers challenge each other 6 to 14 times in 150 s. One gets `uncommitted` verdicts for
entries that it holds.

**Cause.** The request and its answer waited in the link's queue for over 5 s. The challenge then named the latest checkpoint, which the lagging peer
lacked.

**Fix.** The last retry waits 60 s. Without the peer's co-signature, the challenge names the first checkpoint of the epoch that has the failed
entries. Two runs then had one challenge and no verdict.

**Failed attempts.** Rejected without being built: sending audits ahead of the queue. One frame of 1 MiB takes 8 s on that link.

**Cost.** A peer that ignores audits, instead of refusing them, is challenged 55 s later.

**Test.** `peer_whose_audit_answers_are_delayed_is_not_challenged` and `peer_is_challenged_on_the_first_checkpoint_with_the_entry_that_it_fails`.
