# Review of version 2

A model that wrote none of the code compared the changes from 678d78e to c2cb74b with [the guarantees](../docs/reference/guarantees.md). It looked for a lost
saved write, a fork, a stale fresh read, a wrong answer, a framed provider, and a panic that an input can cause. It only read the code, and ran nothing.

## Fixed

| Schedule | Effect | Fix and test |
|---|---|---|
| A primary misses several collapse entries, the last of which removes the others. Its copy applies a voter's limit of 1,024 removed entries to all of them at once. | It never catches up, without any adversary. | 763f588, `copy_that_misses_several_full_collapse_entries_catches_up` |
| Two colluders co-sign a collapse entry with false byte offsets. The third primary copies it, votes once more, and is challenged. | An honest provider is slashed. | 763f588, `copy_refuses_a_collapse_entry_that_could_not_answer_a_challenge` |
| The journal record of an activation is damaged. Replay still applies the later rounds, so the role is older than the log. | An invariant fails at every start. | e248fa1, `primary_survives_the_loss_of_its_activation_record` |
| A zeroed sector starts at byte 15 of an update's bucket ID, which then matches the zeros after it. | The loss is attributed to no real bucket, so a forgotten vote causes no recovery. | 763f588, `zeros_from_any_byte_of_an_update_on_never_leave_its_bucket_unreported` |
| A former primary forwards an entry that the horizon covers. | It repeats that, and keeps its copy, for 24 hours. | e248fa1, without a test |

The first three lie between two features: collapsing and catch-up, collapsing and collusion, and invariants and damage to one record.
Randomized tests should combine those.

## Fixed later

| Schedule | Effect | Fix and test |
|---|---|---|
| Two colluders add a run of two entries around a device's known size to any history. | The device skipped the consistency proof and forgot its checkpoint. 678d78e refused such an answer. | [Devices keep their peaks](known-peaks.md), `run_around_the_known_size_hides_no_change_before_it` |
| Two colluders forge a run that makes a log's size or byte count nearly 2^64. | The sums in `bucket/quota.rs` wrap, or panic in a debug build. | 0168538 bounded checkpoints. A copy still stored the run under another target, so ranges are bounded too: `copy_refuses_a_forged_run_whose_counts_could_overflow` |

## Read without a finding

- Locked co-signatures: the ballot rules, incarnations in tags, equivocation, and liability for challenges.
- Relayed fresh reads, grants that name their provider, and the client core's checks of responses.
- A volume that returns after a start without it.
- Disputes of entries that a horizon covers.
- The ledger's rejoin rules, grouped apply and pruning.
- A manager's delegation and migrations, and the deletion of a bucket.

## The second reading

Another model that wrote none of the product read the documentation, and the parts that the first had left out, at 89434b2. Each finding came from
reading alone. The owners of the code reproduced and fixed them.

| Schedule | Effect | Fix |
|---|---|---|
| Two colluders withhold entries from the third primary. The owner migrates to that primary and two honest ones, whose age limit then refuses its fetch. | Its fault counted against the honest pair, so three such buckets made it avoided. | f54d707 |
| The owner migrates before it reports co-signatures that the colluders provoked. | The same, because the pair came from the active epoch | f54d707 |
| A ledger outage spans the end of a grace period. | A provider could delete a bucket that nobody had been able to fund. | f54d707 |
| A write is saved after 35 s, and the bucket migrates before its client disputes. | The SDK reported the receipt as honored. | 507cdef |
| A client waits 35 s for its write, and then exits. | Its stored receipt was released, so it got no evidence. | 507cdef |
| The quota refuses a queued edit. A later edit or removal that is based on it succeeds. | The earlier edit was saved afterwards, and reverted the later one. | 21d66b9 |
| A granted writer shares a key with another writer, and seals garbage to the owner. | The owner ignored the honest writer's records, and its `gc` deleted them. | 21d66b9 |
| A granted writer indexes the owner's new pack first, with wrong offsets. | `put` succeeded, and the file could not be read. | 21d66b9 |
| A running device writes within 2 s after `revoke` has returned. | The revoked key could decrypt it. | 21d66b9 |
| An import's last group is reordered. | The bucket had its full size, so `init --recover` and `switch` selected it. | d574d01 |
| An import replays old policies, or cannot read the current one. | A revoked key had access again. | d574d01 |
| A provider starts once with a clock that is a week ahead. | Its dispute proofs expired at once, and nothing expired afterwards. | 04a63a4 |

The first two again lie between features: the track record assumed that a fault and its bucket's primaries are of one epoch.

One finding stays as a pricing rule: an owner can buy a long term, use its whole write allowance, and get the term refunded by deleting the bucket.

Read without a finding: the plans and renames of `sync`, escrow and credit totals, device frames and read authorization, the index's tiers, parity and pages,
journal compaction, the export, the explorer's routes and form, the known peaks, the batch verification's results, and the pruning of migrations. Not read: the rate and memory
limits in `rpc/src/admission`, the scan of local directories, the explorer's other pages, and the command line.

## Records that a pruned feed lacks

Reading found no way to a wrong `Released`. One finding is **open**, and has no test. A provider sees epoch 1 opened and goes offline. That epoch activates
without it, a second migration aborts, and its feed is pruned before its release. `list_missed_records` returns the abort first, which clears the provider's
successor, so it ignores the activation. Until its release it stays in epoch 0, without a quorum, and does not answer `Moved`. Returning the activation first should fix that.
