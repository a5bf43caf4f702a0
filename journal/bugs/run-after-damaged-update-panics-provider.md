# A damaged update before a run made the provider panic at every start

Status: fixed. Rank 3. Promises: O5.

**Found by** an independent model-run test of the store.

**Symptom.** The provider exited with "has a candidate that cannot extend its log", and served no bucket.

**Cause.** Replay kept the vote for the lost round, and a later run then extended the log beyond it.

**Fix.** A bucket that needs recovery drops stored candidates that do not follow its log. Its ballot is void anyway, and
recovery derives a new one from the peers.

**Test.** `recovering_primary_drops_the_votes_of_a_round_that_does_not_follow_its_log`.
