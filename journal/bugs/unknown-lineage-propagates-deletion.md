# A deletion reached an unrelated bucket if a lineage was unknown

Status: fixed. Rank 2. Promises: F4. It is what [unrelated-bucket-inherits-bases](unrelated-bucket-inherits-bases.md) left open.

**Found by** reading, and reproduced on real processes.

**Symptom.** The first `sync` or `put` to an unrelated bucket removed an equal file that the user had deleted for the previous bucket, and `sync` removed
a local file of which that bucket had once removed an equal one. It needed a deleted or unreadable first blob, or a state that an earlier release had used last.
A model-run test found a further trigger: an application starts both logs with the same blob, which has no random nonce.

**Cause.** An unknown lineage counted as a related one. One failed read of the first blob also made the lineage unknown permanently.

**Fix.** The relation has three values. If it is unknown, the state still starts with the bases, so an import causes no conflict, but each is *unconfirmed*
(`Base::is_unconfirmed`) until a pass sees its local item. A missing path with such a base stays on both sides, as in a copied directory. A removal in the bucket
applies only to a file with the removed version's time, which is the rule for a directory without bases. A failed read is repeated by the next pass.
Equal first blobs that the vault has not written leave the relation unknown.

A state of release 0.2 names no bucket, and is confirmed if the profile has that release's cache of the bucket. One of release 0.1 is confirmed only for its own bucket.

**Failed attempts.** All were rejected by reading:

| Option | Why it fails |
|---|---|
| No bases if the relation is unknown | After a real import, each local edit causes a conflict copy, and each deleted file returns. |
| Treating the directory as a copy (`Intent::Compare`) | Each local edit causes a conflict copy. |
| One mark for the whole state | The first pass may cover only a subdirectory, or skip a path. |
| Confirming by version numbers, contents and times | Two buckets that were filled from `cp -a` copies have equal ones. |
| Reading the first blob from the previous bucket or its cache | The bucket is usually deleted, and the cache is optional, so the unknown case would remain. |

**Cost.** After a real import with an unknown lineage, `sync` exits 1 until the user repeats each pending deletion with `rm --keep-history`, and `put` leaves such a
file in the bucket. One `sync` or `put` of release 0.4 with the previous bucket avoids that, unless its first blob is deleted.

**Test.** `switches::deletion_before_the_first_use_of_a_possible_import_removes_nothing`, `removal_in_a_possible_import_applies_only_to_a_file_with_the_time_of_its_version`
and `state_migration::import_before_the_first_pass_after_version_1_causes_no_conflict` cover the bases, and `switches::failed_read_of_the_first_blob_is_repeated` the read.
The first two failed without the fix. The last fails if a failed read is stored as final.
