# A migration fell ever further behind a bucket that deletes single blobs

Status: fixed. Rank 3. Promises: M12.

**Found by** an independent model-run test.

**Symptom.** A bucket got 2,500 blobs a second, each deleted after up to 15 s. With one core for each source, the copy reached 3,300 entries a second against 5,000 writes.

**Cause.** A range proves each of up to 256 delete entries. Those lie scattered over more packs than the cache holds, and reading one entry or node of a pack hashed all of its 256 or more entries. The source also read
4,096 entries before it cut the range after 256 deletions, and looked up the shared upper nodes again for each proof. Catch-up and devices' range reads use the same function.

**Fix.** The store keeps an *outline* of each pack that it has unpacked: the tree's nodes from level 4 up, at about 5 bytes for each entry. It answers those nodes from the outline, and restores only the block of 16 entries
that a read needs. A range stops reading near its limit of deletions, and reads each node once.

The table shows a copy of 40,000 blobs and their shuffled delete entries from one store, with a debug build on a busy machine.

| Build | Packed entries that were hashed | Time of alternating runs |
|---|--:|--:|
| Before | 13,500,625 | 39.5, 41.1, 31.1 and 43.9 s |
| With outlines | 1,350,697 | 5.3 s, in one run |
| **Also with the changes to ranges** | 768,199 | 3.8, 5.1 and 8.5 s |

In a fourth run of the last build, compaction had left most delete entries unpacked, so it is omitted. Each round of deletions in the test now also deletes a blob of 64 KiB, so that every segment is compacted and packed, even one that ends by time.
With the report's script and debug builds, the copy lacked 482,000 entries after 60 s before the fix, and the bucket moved in 24 s after it.

**Rejected.** A larger cache of unpacked entries takes 350 bytes for each, and only moves the limit. Ranges without proofs of deletion would change the protocol.

**Cost.** Up to 16 MiB for the outlines. In a bucket with a deletion or a policy entry, a range of over 256 entries takes two or more reads of the store instead of one.

**Limit.** The outlines cover about 3 million entries. Deletions that are scattered over more than that at once cost as much as before.

**Test.** `copy_with_scattered_delete_entries_hashes_few_packed_entries_for_each` also compares every range with the one before packing.
