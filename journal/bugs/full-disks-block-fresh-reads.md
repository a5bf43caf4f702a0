# Two nearly full disks and one failed write blocked fresh reads

Status: fixed. Rank 3. Promises: R2, B11, W9.

**Found by** an independent model-run test of the providers.

**Symptom.** One primary's disk filled, and it missed a write. A second filled, and one more `append` failed. From then on `head`, `ls`,
`get` and `export` exited 4 with every node up.

**Cause.** A fresh read needs two statements. The third primary waited for its unanswered proposal, and the first for a catch-up that a full
disk never starts.

**Fix.** A primary without free space asks its peers for the checkpoint of the latest decision, and states that checkpoint to a peer that
relays a read. It does not know the policy there, so it states a hash that matches nothing, and the reader fetches the policy.

**Failed attempts.** None was built. Catching up within the disk's reserve was rejected: reads would exhaust the space that deletions need,
and the bug would return.

**Cost.** One further request for the policy in such a read.

**Test.** `fresh_read_finishes_with_two_full_disks_and_an_unanswered_proposal`.
