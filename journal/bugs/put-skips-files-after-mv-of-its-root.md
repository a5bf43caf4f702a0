# `put` skips its files after `mv` of its destination

Status: fixed. Rank 4. Found by an independent model-run test.

**Symptom** After `put src`, `mv src old` and a `put` of another file into `src`, a second `put src` did not store its files.

**Cause** A regression of the [fix that keeps bases after a rename](put-restores-renamed-file.md). It relied on the destination being absent at the next `put`.

**Fix** A rename drops the bases of each `put` destination in the renamed tree, also between buckets, and keeps the others.

**Cost.** A rename also updates the stored state of `put`. That was not measured.

**Test** `put_stores_its_renamed_root_again_although_that_has_another_file` in `tests/files/renames.rs`.
