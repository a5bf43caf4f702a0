# A superseded `import` appends to the bucket that another import has committed, and destroys its saved writes

Status: fixed. Rank 1. Promises: W2, B2, X8, docs/reference/archives.md ("Of concurrent commands one commits, and the others exit 4"). It takes a paused
`import` (Ctrl-Z, or a closed laptop), anywhere in its copy.

**Found by** an independent model-run test of imports.

**Symptom.** `import FILE` is paused for a few seconds. The owner runs `import FILE --roll-back`, which resumes in the same bucket and
commits it, and saves new writes. The first import continues, and exits 4 only after it has appended a group of the old bucket's later
entries to the live bucket. A delete entry among them **permanently deletes the new writes**, which have the sequence numbers that it
covers. With `VARIANT=files`, the rolled-back file records take effect instead: a restored file disappears, and a newly stored one is
replaced by an unreadable version.

**Cause.** `find_resumable` in `bucketlog-client/src/archive/import.rs` lets both attempts share the target, and nothing fences the first
out of it. `Copier::copy_entries` in `import_copy.rs` never checks the generation; the archive's entries succeed as duplicates, and the
sequence number is checked only after `submit_batch` has saved up to 1,024 further entries. Providers accept an imported write ID at any
position. A generation check before each group would still leave a window; a rollback that does not share an ordinary import's bucket would
not.

**Fix.** A rollback, or the restore of a deleted bucket, derives other write IDs, so it resumes only its own kind. Both kinds can take an
empty bucket, so an attempt checks its generation before entry 0. A pause right after that check can still append a second copy of that
entry.

**Failed attempts.** None.

**Cost.** Adding `--roll-back` to an interrupted import starts over, and pays again.

**Test.** `rollback_shares_no_bucket_with_an_import_that_may_copy_later_entries` failed without the fix.
