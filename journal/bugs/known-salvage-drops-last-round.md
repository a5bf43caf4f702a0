# A salvage omitted the last saved write, which was on the primary's disk

Status: fixed. Rank 1. Promises: X1, X11, B11.

**Found by** an independent model-run test of export and import.

**Symptom.** After SIGKILL of all primaries, each of them yielded the log without the write that had just been confirmed.

**Cause.** A client gets the checkpoint before the primaries have synced it. They hold that round only as a proposal, which the
salvage service did not return.

**Fix.** `ReadPending` returns the proposals. The client takes the winner if a known checkpoint or the ledger's decision
identifies it. Otherwise it takes every proposed entry that passes a voter's checks: the writer's signature, the policy, the
horizon and no duplicate. The archive has them after a `Tail` frame that the owner signs, as `unconfirmed_count`, and reads and
imports include them.

**Failed attempts.** Syncing the co-signature before the reply would cover only the proposer. The first line `archive/3` differs
from the earlier ones by one bit, so `every_flipped_bit_is_located` failed until the header frame got a tag of its own.

**Cost.** Archive version 3. A write that timed out may take effect through a salvage. With an unfinished round, the export reads
its entry headers once more. A faulty sole survivor can still hide a round that the ledger never saw.

**Test.** `lone_primary_yields_the_write_that_was_saved_just_before_its_crash`, which fails with d96856e;
`faulty_primary_cannot_add_a_repeated_outdated_or_unauthorized_entry`; `only_the_owner_can_add_unconfirmed_entries`.
