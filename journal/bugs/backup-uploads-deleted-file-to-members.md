# After `share`, a restored backup uploads deleted files

Status: fixed. Rank 2.

**Found by** an independent model-run test.

**Symptom.** `sync` of an older copy gave the members a file that was deleted before `share`, and reverted an edit.

**Cause.** The folder's pass inferred bases only from the folder's history.

**Fix.** A directory that is new to the folder is first compared with the vault's history. Its outdated files go to `.bucketlog-kept`, although the vault may have them. See [the design](../sync-bases-between-buckets.md).

**Cost.** [The design](../sync-bases-between-buckets.md#costs) lists the costs.

**Test.** `turns::folder_cases::outdated_directories_give_the_members_nothing`.
