# A failed import's empty bucket blocks recovery, `fund` and the restore

Status: open. Rank 3. Promises: B11, X8, C9. A regression of
[reused-empty-target-strands-writes](reused-empty-target-strands-writes.md).

**Found by** an independent model-run test of the import fixes.

**Symptom.** An import stops at `--max-cost` and leaves an empty bucket. Later that bucket and the current one both lose their majority.
`init --recover`, `fund`, `manager revoke` and `import` exit 4: "an import by an earlier release may have replaced bucket 0".

**Cause.** d96856e can import into the empty bucket without changing its replacement state on the ledger. Only the two logs show whether it
has, so `may_be_unrecorded_import` counts the unreadable bucket as a candidate.

**Fix.** None. The earlier fix stays, because its bug lost writes.

**Failed attempts.** Counting such a bucket only if its log can be read. The script then passed. But where d96856e had filled the bucket,
`manager revoke` exited 0 and the current bucket kept its manager, which is worse than the refusal. Not tried: reading the remaining
primary's copy, which can be stale or false.

**Test.** [An expected failure](../../tests/known-bugs/3-import/empty-target-blocks-restore.py).
