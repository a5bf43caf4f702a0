# A full provider that had missed writes never freed the deleted blobs

Status: fixed if an upper bound of the missed live blobs fits, and otherwise open. Rank 3.

**Found by** an independent model-run test.

**Symptom.** A provider of 192 MiB missed 36 MiB. The user removed the older files, and then all but 4.5 MB of the missed ones. The provider kept 161 MiB and stayed behind, with 6 MiB of its deletion reserve unused.

**Cause.** The first `rm` spent [the first half of that reserve](../full-disks.md) on blobs that the second one deleted. The second half needed room for four times the rest, or a range that ended the copy or was nearly all deleted.

**Fix.** A copy that frees space also takes a fetched range if that fits together with an upper bound of all later ones. The bound is the target's live bytes less those that the copy has stored since the last deletion,
so it falls as fast as the free space. If several copies share the reserve, the last one to take a range therefore still fits, finishes, and frees space. The rule for a range that ends the copy is the case without later ones.

With that alone, the script passed 2 of 5 runs. The first half was decided by a flag of the last check of the free space, and a copy could append the whole reserve before the next one.
`has_rewrite_reserve` now subtracts the records since that check, and the script then passed 5 of 5.

**Open.** Checkpoints count only the whole bucket's live bytes. If the provider's own copy has many, and many missed blobs are deleted, the bound is too high although the rest would fit.

| Option | Why not |
|---|---|
| Take every range that fits | A copy that cannot finish would use up the reserve. The provider would then vote for no deletion in any bucket, and could not copy even once the missed blobs are deleted. |
| Download the rest once without storing it | It gives the exact number, at the cost of an unbounded download after each deletion. It was not built. |
| Have the source state the live bytes after a position | That is a new field of the links' protocol. |

**Cost.** 16 bytes for each bucket in memory. While such a copy runs, it can leave other buckets' deletions none of the reserve.

**Test.** `full_provider_copies_several_ranges_only_if_all_fit_its_reserve` and `unsynced_records_count_against_the_rewrite_reserve`. They were not run without the fixes; the original script failed 3 of 3 times there.
`full_provider_with_live_blobs_copies_missed_ones_that_precede_deleted_ones` is the expected failure.
