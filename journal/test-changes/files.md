# Changed tests of the file vault

The reasons are in [old-file-programs.md](../old-file-programs.md).

| Test | Change | Reason |
|---|---|---|
| `expiry::late_record_of_a_pass_has_expired`, `late_record_that_has_not_expired_is_rejected`, `late_record_has_expired_in_a_nearly_full_bucket`, `late_record_has_expired_after_a_loss_of_the_cache`, `late_repetition_of_an_expired_record_has_expired` | Merged into `late_records::late_record_of_a_pass_is_rejected` | They counted the records that 0.2 would decode. It has the same faults, and checks the contents and the number of versions on a new device. No record is repeated after expiring any more. |
| `expiry::late_record_of_the_queue_has_expired`, `record_that_expires_behind_other_writes_is_repeated`, `put_sends_no_record_with_a_pack_that_was_closed_during_its_upload` | Replaced in `late_records` | The schedules stay. They check contents and versions instead of what 0.2 would decode. |
| `expiry::record_with_many_changes_has_no_inline_chunk`, `guests::collection_keeps_an_unlisted_part_of_full_length`, `bases::synchronized_directory_has_no_usable_state_of_version_2` | Deleted | Each asserted a constraint for a running program of 0.2. `use_of_the_state_makes_earlier_releases_reject_the_profile` replaces the last. |
| The two tests `sources::put_state_of_version_2_*` | Their setup no longer removes the directory `put.v2` | It is not created any more. |
| The scripts `first-release-gc-yields-conflict-copy` and `import-drops-first-release-sync-state` | Replaced by two tests of `state_migration` on fixtures of 0.1 | CI builds no old release. The second lacks the script's reverted file, because the fixture has one version per file. |
| The scripts `lost-history-page-undoes-rm`, `first-sync-restores-deleted-nested-target` and `get-writes-through-replaced-link` | Deleted | Each printed `OK` on real processes with the fix, and `cargo test` covers its case. |

## Independent check

A model-run check compared each row with the deleted code. Four were weaker than what they replaced, and were strengthened.

| Row | Verdict |
|---|---|
| `late_record_of_a_pass_is_rejected` | Weaker. Every case had a new process and a refused attempt, but three of the old tests had no refusal and two kept their handle. It now runs all combinations. |
| `late_record_of_the_queue_is_rejected` | Weaker. It compared the state after the late record with the state before it, so a wrong earlier result passed. It now expects the text and 3 versions. |
| The two other tests of `late_records` that replace one | As strict. Their schedules are the same, and they read the result on a new device. |
| The three deleted tests | Correctly deleted, since their constraints are gone. Nothing tested the opposite behavior of parts, so `guests::collection_of_unfinished_uploads_deletes_an_unlisted_part_of_full_length` is new. |
| `sources::put_state_of_version_2_*` | As strict. No assertion changed. |
| The two scripts of release 0.1 | The first is as strict. The second lacked the reverted file, which alone shows that a base was migrated and not inferred. The new fixture `edited-sync-state-1.tar.gz` of 0.1 has the script's four files. |
| The three scripts of fixed bugs | As strict in their assertions. The replacements use an in-memory log instead of real processes. |

With `EditTable::is_new` accepting every commit of a known editor, both `late_record_*_is_rejected` tests fail.

## Changes for unconfirmed bases

The reason is in [unknown-lineage-propagates-deletion](../bugs/unknown-lineage-propagates-deletion.md).

| Test | Change | Reason |
|---|---|---|
| `state_migration::import_before_the_first_pass_after_version_1_causes_no_conflict` | It expects that `sync` keeps the deleted file in the bucket and exits 1, and that `rm --keep-history` decides it. It expected the removal. | The same state and versions can belong to an unrelated bucket. |
| `sources::put_state_of_version_2_survives_the_use_of_another_owners_bucket` | Its setup also creates the cache directory of 0.2. The assertion is unchanged. | A profile that 0.2 has used has one, and it now confirms the bases. |

A model-run check compared both with the former tests.

| Test | Verdict |
|---|---|
| The first | The changed guarantee justifies the new expectation. It still rejects a conflict copy, and `changes_since_the_last_pass_of_version_1_cause_no_conflict` still requires the removal in the state's own bucket. Its check for `exit 1` also accepted 101, which is a panic, and is now exact. |
| The second | As strict, and the source of 0.2 gives its cache that name. The former setup had lost its test, so it now runs too, and expects no removal. |
