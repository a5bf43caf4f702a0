# A replaced bucket confirmed writes when its primaries returned during a ledger outage

Status: fixed. Rank 1. Promises: X10, B5.

**Found by** an independent model-run test of imports.

**Symptom.** A `put` after a completed import exited 0, and its file was in the old bucket only.

**Cause.** Only admission checked the ledger's successor. A primary that knew of it still voted for a peer's proposal.

**Fix.** Such a primary yields instead of voting and decides nothing directly, so the round needs the ledger. The ledger
reports that decision only in the feeds, after the fence, and a primary that knows of the fence confirms no write. A
write can still be confirmed if no primary has received the fence, or by a primary that has no feed while both of its
peers do.

**Failed attempts.** Rejected in design: refusing such rounds. An open round would then block fresh reads, repairs and
an undo forever, and its receipts would lapse through no fault of the provider.

**Cost.** Rules version 3, with one more table read per submitted round. The writer waits for its timeout before it
follows the successor.

**Test.** `one_primary_that_knows_of_the_fence_prevents_a_direct_decision_and_the_round_finishes_unconfirmed` in the
simulator, and `bucket_that_the_ledger_has_replaced_confirms_no_write_when_it_returns_during_a_ledger_outage`. It was
not run without the fix; the reproduction script shows the symptom on d96856e.
