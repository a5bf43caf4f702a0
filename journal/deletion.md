# Deletion and the quota

## Problem

A reader must be able to tell a deleted blob from one that a provider lost or withholds. And three primaries, which
learn a bucket's paid limits from the ledger at different times, must agree on whether a write fits.

## The delete entry

It names sequence number ranges, not entry IDs: a range covers 4,096 entries in 20 bytes, an import can replay it in a
new bucket, and a later format can drop a whole deleted subtree, because a range's proof needs none of its leaves.

One option was to refuse a delete entry whose ranges exceed the log. That is a validity rule that depends on the position,
so it needs a refusal, a rule for lagging primaries and an answer to disputes. Defining the effect as "earlier blob
entries only" needs none of them. The SDK checks the ranges instead.

A range proves each omitted blob with the delete entry's inclusion proof. The alternative for catch-up was to accept
omissions and check them when the copy reaches the delete entry. It saves the proofs, but a cheat could then make a
primary store a log that it must later discard, and readers would need a second mechanism.

A delete entry can be committed between a provider's reading of the checkpoint and of the entries. The provider then reads
the checkpoint again. During catch-up it can hold an omission whose delete entry it has not reached, and refuses the read.

## Where the usage is counted

| Option | Result |
|---|---|
| Each primary counts privately | No format change. But a provider cannot prove that a receipt lost a race for the quota, because the checkpoint's total bytes include deleted ones. |
| A soft limit: check only before the receipt | Every receipt can be honored. But an owner who races three leaders gets up to three times the remaining quota. |
| **`live_byte_count` in the checkpoint** | 8 bytes per checkpoint, and a read of the covered index rows before a vote on a deletion. Disputes, audits and `status` read the usage from it. |

None of these was timed. The limit of 8,192 sequence numbers per round bounds that read.

The end of the paid term is checked against the proposal's time and not the voter's clock. With the voter's clock, a
proposal that survived a long outage would be refused by both peers forever, and its round would stay pending. A cheating
proposer can backdate, which gains writes within the paid write limit and nothing else.

## Checks

- The simulator's seeds from 10^12 on add random deletions. Its checker recomputes the live bytes of every co-signed
  checkpoint, and requires a delete entry for each blob that a disk lacks. 2,000 such seeds passed, with 78,057 rounds.
- `bucketlog-bench run --max-live-blobs 10 --blob-size 4096..262144 --rate 300 --read-fraction 0.2 --random-faults`, with
  4 providers, 60 buckets and 100 s, reported no violation for seeds 1 to 3. Nor did seed 4, with 6 providers and 120
  migrations in 60 s.
