# After an upgrade, selecting the current bucket restores a revoked manager and removes all grants

Status: fixed. Rank 2. Promises: P5, U1, C9, docs/reference/archives.md ("Select the current bucket, also if others are lost or deleted").

**Found by** an independent model-run test of backup, restore and upgrade.

**Symptom.** Under d96856e the owner imports to other providers, revokes its manager, and uses bucket 1. The primaries of bucket 0 later go away, and d96856e's `init --recover` still works.
After the upgrade, `init --recover` and `switch` exit 4 and advise `--bucket-index`. `switch --bucket-index 1`, on a profile that already uses the healthy bucket 1, exits 0, but removes all of that
bucket's grants (with a warning), and silently delegates it to the revoked manager, which can then move it.

**Cause.** d96856e names the successor only in bucket 0's log. `resolve_lineage` (`bucketlog-client/src/successor.rs`) returns bucket 0 as current with bucket 1 as a candidate. `switch_bucket`
(`replacement.rs`) ignores that the target is a candidate, and treats the command as a replacement of bucket 0: `fence_target` writes an empty policy, and `copy_delegation` copies bucket 0's outdated
manager. By the code, `BeginSwitch` also makes the lost bucket 0 the successor of bucket 1 for over 12 s, and for good if the command is interrupted then.

**Fix.** If the only candidate has a write that is not imported, devices have switched to it, so it is the successor. Where that stays ambiguous, a switch copies no manager.

**Failed attempts.** None.

**Cost.** If `d96856e` undid an import while the import was unreachable, and the earlier bucket is unreachable now, recovery selects the import, as `d96856e` did.

**Test.** `import_that_devices_use_is_current_although_the_replaced_bucket_is_lost` failed without the fix.
