# Review of version 2

A model that wrote none of the code compared the changes from 678d78e to c2cb74b with [the guarantees](../docs/guarantees.md). It looked for a lost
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

Not read: the vault and file sync, payments and the track record, admission and device frames, the store's index, parity and compaction, archives, and the explorer.
