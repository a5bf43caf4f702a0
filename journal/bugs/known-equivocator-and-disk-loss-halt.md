# Equivocation together with a disk loss halts a bucket permanently

Status: fixed if the two proposals share their entries, and otherwise open, with no possible fix. Rank 3. Promises: B18, B11, O1, M12.

**Found by** an independent model-run test of the providers.

**Symptom.** One primary equivocates while another loses its disk. After both faults end, some buckets save nothing, fresh reads
fail and repairs time out.

**Cause.** Confirmed from the three disks of all three halted buckets of one run. The equivocator X and the intact primary B held X's
proposal V, and the emptied primary A held none. All three had stored a ledger decision for W, whose digest was that of V dated 1 ms
later: the variant that X sent only to A, and submitted with A's vote. X never stored W, and the ledger has only its digest.

**Fix.** A primary that still lacks the decided proposal after two retries searches for its digest among the variants of each proposal that it holds: any time within 10 s, with any order
of any subset of the first four entries, or with all entries in either direction. That covers a provider that runs twice and proposes one queue, and the load generator's equivocator, which reverses
the entries. A match is the decided proposal itself, so nothing is voided. The primary checks it like any other, co-signs it, and offers it to its peers with a yield. The round model has that yield as `RebuildDecision`.

**What no fix can cover.** W can hold a blob that only X and A saw. In one execution they co-signed W and a client holds that
checkpoint, and in another they did not. Once A's disk is gone and X lies, A, B and the ledger have the same state in both. Finishing W
needs the lost blob, and any other outcome forks the first execution. An adversary can always choose such a blob, so a wider search would not stop one.

`/health` then answers 503, and the owner leaves with `export --salvage --allow-missing` and `import --roll-back`. In two runs, that restored all 541 saved writes of 8
halted buckets. If X and A did confirm a write of W, it is lost, which takes two faults in one bucket.

**Rejected.**

| Option | Outcome |
|---|---|
| Void W, even unanimously | X's consent and A's forgotten co-signature prove nothing, so an adversary and a disk loss could fork. |
| The ledger stores W's header and entry IDs | It needs no search, but multiplies the size of every decision, and still lacks the blobs. |
| The ledger refuses the votes of a convicted equivocator | The first equivocation still halts, and a bucket with that provider would no longer survive the loss of another primary. |
| A passes W to B before it votes, or the ledger stores W | The first needs three live primaries for every write, contrary to W5. The second puts blobs on the ledger. |

**Cost.** Up to 2,048 hashes for each held proposal and each retry of such a round, until the search ends. The nearest times come first, so a distant variant of four entries takes up to 17 minutes.

**Test.** `decided_proposal_that_no_peer_supplies_is_rebuilt_from_the_entries_of_a_competing_one` fails without the fix, and `search_finds_the_variants_within_its_limits_and_no_others` checks the limits.
With the fix, [the script of the report](../../tests/known-bugs/fixed/known-equivocator-and-disk-loss-halt.py) halted no bucket in 3 runs, and the load generator none in 2. `bucket_saves_again_after_an_equivocation_with_different_entries_and_a_disk_loss` is an expected failure for the case that remains.
`decided_proposal_that_only_the_adversary_holds_halts_the_bucket_until_it_is_supplied` shows that it does not fork, and
`bucket_whose_decided_proposal_no_peer_supplies_is_stuck` checks `/health`.
