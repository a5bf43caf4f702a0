# A failed import's empty bucket blocks recovery, `fund` and the restore

Status: fixed. Rank 3. Promises: B11, X8, C9. A regression of
[reused-empty-target-strands-writes](reused-empty-target-strands-writes.md).

**Found by** an independent model-run test of the import fixes.

**Symptom.** An import stops at `--max-cost` and leaves an empty bucket. Later that bucket and the current one both lose their majority.
`init --recover`, `fund`, `manager revoke` and `import` exit 4: "an import by an earlier release may have replaced bucket 0".

**Cause.** d96856e can import into the empty bucket without changing its replacement state on the ledger. Only the two logs show whether it
has, so `may_be_unrecorded_import` counts the unreadable bucket as a candidate.

**Fix.** Such a bucket is no candidate if an [intact primary](import-trusts-old-disk.md) holds neither an entry nor a proposal, and neither
the ledger nor another copy knows of one. Only the owner's key can check that. If no intact primary answers, the request is ambiguous, and
the commands still refuse.

**Failed attempts.** Counting such a bucket only if its log can be read. The script then passed. But where d96856e had filled the bucket,
`manager revoke` exited 0 and the current bucket kept its manager, which is worse than the refusal.

**Cost.** A sole remaining primary that lies can hide such an import, as long as the ledger has no checkpoint or decision of it.

**Test.** `target_of_a_failed_import_is_a_candidate_without_a_majority_only_if_it_has_entries` failed without the fix. The finder's script passes.
