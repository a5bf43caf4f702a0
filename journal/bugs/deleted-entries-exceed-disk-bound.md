# Steady deletions take a provider's directory past twice the live bytes

Status: open. Rank 4. Promises: D7.

**Found by** the project's measurements of disk use.

**Symptom.** With 82 MB of live blobs of 4 KiB and 750 random replacements a second, the directory reaches twice the live bytes after about 100 s, and then grows by about 250 bytes for each deletion.

**Cause.** There were three, and two are fixed. Before that, the same run was at 4.1 to 4.9.

1. Votes and padding were most of each new segment, but started a compaction only at half of the journal and 1 GiB. Amid deletions, a tenth of any garbage now does, if the directory exceeds 1.5 times the live bytes.
2. Only a run of 32 dead entries was packed, which random deletions leave after three lifetimes of a blob. Until then each kept 1,900 bytes. Short runs are now [packed and merged](../packs.md#short-runs).
3. A deleted entry keeps its hash, its write ID and its index rows until it is collapsed, after 7 days.

**Fix.** None for the third keeps the other promises. A receipt can be disputed for 24 hours (E1), and a provider needs the entry's proof to answer (E7). That takes a hash of 32 bytes for each entry, whatever the live bytes are: 4 GB for a day of this
load. Nothing under 7 days old is collapsed (D3).

| Option | Outcome |
|---|---|
| Keep only the hash, and only for 24 hours | 4 GB is still 50 times this load's live bytes. A bucket that deletes everything has none, so no multiple of them is a bound. |
| Count deleted entries toward the quota | It breaks D1: a full bucket could not free its quota for 7 days. The usage is part of each signed checkpoint, so it is also a new format. |
| Charge 1 KB for an entry instead of 256 bytes | It changes which rounds are valid, and how the ledger judges a dispute of a refused entry. That needs a new version of the rules, and does not restore D7. |

**What is bounded.** The paid write limit already counts 256 bytes for each entry, whether it is live or deleted. A log has at most 6 × (limit + 4 MiB) / 256 entries. One in a round of its own keeps about 1 KB after compaction, so
the worst case is 24 times the limit, by arithmetic. Votes and padding come on top until they are compacted: 40,330 writes and deletions of one byte, in 2,000 buckets, took 3,840 bytes each, or 155 MB, which is below the 1 GiB at which that starts.
With blobs of 30 KB and 2,000 deletions a second, deleted entries take an estimated 2.5 TB, which is 5.6% of 45 TB.

**Failed attempts.** [Bulk disks](../bulk-disks.md) do not help, since those bytes stay in the journal. Compaction without its budget did not either.

**Cost.** Near the bound, compaction writes up to 9 bytes for each one that it frees. At a load average of 90 it lagged at times, by up to 0.4 of the live bytes.

**Test.** `random_replacement_of_small_blobs_keeps_under_twice_the_live_bytes`, which fails without either fix. [An expected failure](../../tests/known-bugs/4-rules/deleted-entries-exceed-disk-bound.py) shows the rest.
