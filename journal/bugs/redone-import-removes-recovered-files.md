# After a switch away and back, an idle device removes the files that a rollback has recovered

Status: fixed. Rank 1. Promises: F4, F7, X10.

**Found by** an independent model-run test of the import and file fixes.

**Symptom.** `rm photos`; `import --roll-back`; a switch to the old bucket and back, with a `sync` of an idle device in each. The last one
removes `photos` from the imported bucket.

**Cause.** Since the fix of undone-import-uses-stale-bases, the pass with the old bucket removes the local files. The bases of the other log
made that a deletion by the user.

**Fix.** Before a pass removes local items, it removes their bases for the owner's other logs.

**Failed attempts.** Rejected: recording each removal in the state that makes it, which keeps deleted names until a switch that may never
come.

**Cost.** A pass with local removals reads the directory's states for earlier buckets. A directory that is synchronized with two buckets
carries no other device's removal between them.

**Test.** `switches::removal_by_a_pass_with_another_bucket_is_no_deletion_by_the_user`.
