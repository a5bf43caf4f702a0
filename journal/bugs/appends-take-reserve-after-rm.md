# `rm` fails in a full bucket once appends have taken the room of the reserve

Status: fixed. Rank 3. Promises: F19.

**Found by** an independent model-run test of the clients.

**Symptom.** A bucket with files and appended blobs is full. `rm` of one file works. Appends fill the bucket again. `rm`
of another file of 600 KB then exits 1 with a quota error, also after `gc --unfinished`.

**Cause.** `append_freeing_record` (vault `files/reserve.rs`) deletes the reserve, and only the next file upload calls
`store_reserve`. Neither `run_collection` nor `append` restores it.

**Fix.** A collection that ends with 68 KiB free stores the reserve again. [small-rm-loses-reserve](small-rm-loses-reserve.md)
covers one that frees less.

**Failed attempts.** None.

**Cost.** Such a collection frees 64 KiB less.

**Test.** `collection::deletion_works_again_after_appends_have_taken_the_freed_room`.
