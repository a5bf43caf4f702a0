# Collapsing deleted entries

## Problem

[Packs](packs.md) left about 510 bytes of each deleted blob for good, so disk use passed twice the live bytes after 60 turnovers.
A provider replaces its data every 4 days. Three things needed the remains: a reader's proof that an entry is not being withheld,
duplicate detection, and disputes.

## Who says that a run is dead

| Option | Result |
|---|---|
| The live bytes of the returned entries add up to the checkpoint's | Needs the whole log, so no range read can use it, and it misses policies and empty blobs. |
| A certificate that two primaries sign outside the log | A second signing protocol, and each epoch would have to sign everything again. |
| The client writes wide delete entries that cover older ones | Users are mostly offline, and a wrong range destroys live data. |
| Keep each entry's ID and length | 2 TB a year on a provider. It does not level off. |
| **A primary appends an entry that every voter checks** | Chosen. It needs no new message, and migration and export carry it like any entry. |

Only the last was built. It trusts what a delete entry already does: the log keeps no writer signatures, so two colluders could forge either.

## What went wrong on paper

**Permission is not enough.** The first draft let a provider omit a run and keep whichever delete entries it still needed. A source could then give a
joining primary a deleted blob and hide its delete entry in a run, leaving it unable to answer a challenge. So a run may contain a delete entry only together with its targets.

**Collapse entries pinned each other.** An old collapse entry is the proof of its runs, and splits the run around it. The left part then never
changes, which pins the next collapse entry, and so on. The planner lists up to 16 unchanged runs again to remove their entry.

**Two phases seemed necessary,** a logical one and a physical one after the dispute window. But the horizon is older than that window, so a collapse entry can answer
the dispute of any entry that it covers, and only a writer with a wrong clock loses by that. One table of runs remains.

**Old sizes lose their proofs.** A consistency proof from a size inside a run needs hashes that are gone. That affects a returning device, a challenge on an
old checkpoint, and the earliest checkpoint of a live entry whose round ends in a run. The first [keeps its peaks](known-peaks.md), and the second accepts the collapse entry instead. The third
would have let a writer and one cheat make a receipt lapse, so a run keeps that checkpoint's peaks.

**A collapse entry gets a receipt too,** and its writer can invalidate it by saving another first. The ledger refuses such disputes.

## The rebuild

A run's record is written long after the updates that follow the run. Packs solve that with references, but those would accumulate, and would
dangle when runs merge. Deferring the updates after a hole needs memory for every live round. So at the first hole, replay scans the rest of the journal for
run records, which doubles a rebuild's reads.

## What else accumulated

With runs alone, the store test's journal still grew from 0.84 to 2.45 MB over 40 turnovers of 0.8 MB, by one nearly empty compacted file of 28 KiB per
compaction. Small neighbors are now merged, and anchors and old index snapshots are dropped. The test requires under 1.2 MB.

Real providers with `dispute_retention="10s"` used 484 to 747 MB for about 350 MB of live data, and ended at 1.5 times after 82 turnovers.
That peak of 2.15 came from one run on a loaded machine, and the benchmark's checker could not yet read collapsed logs.

On an idle machine, 89434b2 used 1.38 to 1.72 times the live bytes, and 4fc9faa 1.33 to 1.63, with no change to compaction. The peak exceeds twice only while the
compaction thread lacks CPU: 2.2 at a load average of 248. Slowing writes until compaction catches up would bound that, but was not built, because it trades latency for space that is freed anyway.
[The documentation](release-0.3-figures.md#disk-use-with-deletions) has the runs. On the idle machine, the checker's first version reported false violations when a log was collapsed while it was read back.
It now reads such a log again.

## What went wrong in copies

A fault test and a review found that copies of a collapsed log could fail for good. A copy applied a voter's checks, but it receives old collapse entries
after the runs have grown, and skips those that are themselves collapsed. An older entry split a newer run, and valid entries exceeded the limit on newly
collapsed entries. A copy now counts the proofs that a run would lose, and stores no intermediate checkpoint while a run is unproven. A run also keeps the latest
checkpoint's peaks, and voters check its byte bounds. `collapsed_copy` simulates these cases.

## What the main simulation found

`bucketlog-sim run --collapses` lowers the delay to between 1 ms and 2 s, and the fewest removed entries to 2. About one seed in 1,000 failed at first.

| Seed | Cause | Fix |
|---|---|---|
| 6102 | A primary that had not yet heard from the ledger used its own clock, an hour ahead. With the adversary it saved a horizon in the future, which expired every new write. | Only the ledger's clock counts. |
| 153 | The same clock let a primary propose an entry that the other honest one refused for an hour, also after the ledger had decided it. | A decided value's time is not checked again. |
| 65 | A read had two known sizes in different runs. The collapse entry of one also listed an older part of the other, and the device used that. | It uses the latest entry. |
| 2118 | A primary that the adversary kept one round behind answered an expired write with `CatchingUp`, so the client never finished. | The horizon never falls, so that refusal needs no current log. |
| 18865 with migrations | A primary crashed between a collapse entry's run records and its checkpoint. It could not serve the runs, the second primary needed them to co-sign the round again, and the third was dead. | The checkpoint is first journaled with the pending round, and a restart finishes the commit. |
| 369 of the collusion simulation | The honest primary copied a forged run across a size that it had co-signed, and co-signed again. The colluders had the hashes to prove the conflict, and so could have it slashed. | The ledger does not slash a conflict that needs a prefix proof. |

For the last, the primary cannot check the run. Abstaining after such a copy would cost honest buckets a voter, and a new boot ID for one bucket would need its own signature
batches. The rule gives up little: no part of the product builds prefix proofs, and a guilty provider could already [vary its boot ID](false-blame.md).
