# An import beside `rm` of a shared folder kept a copy of it

An independent model-run test found it. Both commands exited 0, and a `detached` bucket held the folder's contents and was paid for.

**Cause.** `import` checked the attachment once. `rm` then deleted the folder's buckets, and the import took the closed source for a lost one and committed a new bucket.

**Fix.** Each command checks the other's effect after its own write. `import` deletes its new bucket if the vault no longer has the folder, and `rm` deletes the folder's buckets again after its record.

**Limit.** If the command that would find the bucket is killed first, `shares` lists it as `detached`.

**Cost.** An import refreshes the vault after each folder, and `rm` repeats the deletion of its folders' buckets. That was not measured.

**Tests.** `shares::import_deletes_the_bucket_of_a_share_only_after_its_removal` covers the check, and `tests/known-bugs/fixed/import-keeps-copy-of-deleted-folder.py` the race.
