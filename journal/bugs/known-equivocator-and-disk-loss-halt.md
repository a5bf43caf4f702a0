# Equivocation together with a disk loss halts a bucket permanently

Status: open. Rank 3. Promises: B18, B11, O1, M12.

**Found by** an independent model-run test of the providers.

**Symptom.** One primary equivocates while another loses its disk. After both faults end, some buckets save nothing, fresh reads
fail and repairs time out.

**Cause.** Confirmed from the three disks of all three halted buckets of one run. The equivocator X and the intact primary B held X's
proposal V, and the emptied primary A held none. All three had stored a ledger decision for W, whose digest was that of V dated 1 ms
later: the variant that X sent only to A, and submitted with A's vote. X never stored W, and the ledger has only its digest.

**Fix.** No safe one exists. W could hold a blob that only X and A saw. In one execution they co-signed W and a client holds that
checkpoint, and in another they did not. Once A's disk is gone and X lies, A, B and the ledger have the same state in both. Finishing W
needs the lost blob, and any other outcome forks the first execution.

`/health` now answers 503 on a primary that holds only the decision. Before, only X and B reported the bucket.

The owner can leave with `export --salvage --allow-missing` and `import --roll-back`. In two runs, that restored all 541 saved writes of 8
halted buckets, and each new bucket took writes. Both options are needed because W counts as saved. If X and A did confirm a write of W,
it is lost, which takes two faults in one bucket.

**Rejected.**

| Option | Outcome |
|---|---|
| Void W, even unanimously | X's consent and A's forgotten co-signature prove nothing, so an adversary and a disk loss could fork. |
| Rebuild W from V | Safe, but it works only for this equivocator, which reuses V's entries. |
| A passes W to B before it votes, or the ledger stores W | The first needs three live primaries for every write, contrary to W5. The second puts blobs on the ledger. |

**Test.** [An expected failure](../../tests/known-bugs/3-protocol/known-equivocator-and-disk-loss-halt.py), which also checks the salvage.
`decided_proposal_that_only_the_adversary_holds_halts_the_bucket_until_it_is_supplied` shows that nothing forks, and
`bucket_whose_decided_proposal_no_peer_supplies_is_stuck` checks `/health`.
