# With one full primary and one down, a failed write blocked all fresh reads

Status: fixed. Rank 3. Promises: R2, B11, W9.

**Found by** an independent model-run test of the providers.

**Symptom.** After one `append` had failed, `head`, `ls`, `get` and `export` exited 4, although two primaries held the whole log and the ledger was up.

**Cause.** The third primary had a proposal without a vote, and made each fresh read wait for that round.

**Fix.** A proposer that has not co-signed and knows no decision answers at once. No direct decision is possible without its co-signature. It now syncs a
decision of the ledger before it co-signs that, so each saved round still has an honest co-signer that waits for it.

**Failed attempts.** Without that sync, the simulator returned a stale read: the proposer co-signed, lost power and forgot the decision, and three answers need no ledger.

**Cost.** One more sync at the proposer in each round that the ledger decides, as a direct round already has. Not timed.

**Test.** `proposal_without_a_vote_does_not_block_fresh_reads`, and `power_loss_of_a_proposer_does_not_hide_the_round_that_it_cosigned`, which fails without the sync.
