# A nearly full primary that had missed one write blocked the repair and every revocation

Status: fixed. Rank 3. Promises: M4, M12, O26. Release 0.4 has it too.

**Found by** an independent model-run test.

**Symptom.** One primary had 3/8 of `min_free_bytes` free and had missed an append of 25 bytes. Another one died. `revoke` exited 4, and the repair never ended.

**Cause.** A copy could use the deletion reserve only if the bucket had shrunk. A primary that is behind cannot vote, so no seal, policy or delete entry had a quorum, and the bucket could not shrink.

**Fix.** A copy may also use that reserve while a peer repeats a proposal that is 1 s old, if that proposal or the primary's own waiting work is a seal, a policy or a deletion. The copy starts only if the growth of the
live bytes fits. The proposal's age needs no stored state, and also covers a third primary that is connected but does not vote. A response's checkpoint is applied before its range, so a round that has ended admits nothing.

Copying for every such proposal was rejected by argument: beside two healthy primaries, each `rm` in a growing bucket would use up the reserve.

**Limit.** If the missed live blobs exceed the reserve, the bucket waits for space. A primary that voted without them would attest a second copy that does not exist.

**Cost.** The first such round takes about 1.2 s longer. These copies share the reserve with deletions. A faulty peer can cause one with an invented proposal, but only of entries that the log has.

**Test.** `full_primary_that_missed_blobs_catches_up_for_a_round_that_needs_its_vote` and `repair_ends_beside_a_full_primary_that_missed_blobs`. Both failed without the fix.
