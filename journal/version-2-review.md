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

## Open

**Two colluders can hide a fork from a device.** A device skips the consistency proof if its known size lies inside a collapsed run, however recent that
checkpoint is. Colluders can add a run of two entries around that size to any history. At 678d78e the device refused such an answer. This is beyond the
fault model, but it removes a detection. `check_read` also reports the known checkpoint as a proven prefix, so the device then forgets it.

A device could accept the shortcut only for a checkpoint that it has known for the collapse delay. That check alone would reject honest answers:

- The delay counts from the time in a write ID, which the writer chooses. Entries of a device whose clock is behind, or of an import, can be collapsed
  right after they are saved and deleted.
- A checkpoint can be old when it arrives, from an idle bucket or a lagging primary. In the second case, a run may contain its size already.
- A device does not know the delay. It is the providers' `dispute_retention`, which tests set to seconds.

The horizon is no substitute, because colluders choose it. This design is not built or tested:

1. The genesis states the delay, so that devices and providers share it.
2. A primary votes for a run only if it has itself stored the run's entries for the delay, whatever their write IDs say. A few pairs of time and log
   size per bucket suffice. A copy starts anew, which only postpones collapsing.
3. A device stores with each known checkpoint a time at which the log was no longer: the start of a fresh read, or of the first submission of an
   append, that returned it. Other checkpoints inherit the time of a lower one, or have none.
4. A run that splits size `s` contains entry `s`, which was saved after that time. Until the delay has passed, less a margin for clock drift, the
   device therefore requires the consistency proof. A missing one is an invalid answer and not `Fork`, since a clock is no evidence.

Colluders could still hide a fork from a device that has been offline for the delay.

**A forged run can make a log's size or byte count nearly 2^64** at no cost to two colluders. The sums in `bucket/quota.rs` then wrap, or panic in a debug build.
`is_plausible` bounds the round, and should bound these too.

## Read without a finding

- Locked co-signatures: the ballot rules, incarnations in tags, equivocation, and liability for challenges.
- Relayed fresh reads, grants that name their provider, and the client core's checks of responses.
- A volume that returns after a start without it.
- Disputes of entries that a horizon covers.
- The ledger's rejoin rules, grouped apply and pruning.
- A manager's delegation and migrations, and the deletion of a bucket.

Not read: the vault and file sync, payments and the track record, admission and device frames, the store's index, parity and compaction, archives, and the explorer.
