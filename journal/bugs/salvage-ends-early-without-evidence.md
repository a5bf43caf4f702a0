# A salvage ended early, and did not name the later entries

Status: fixed. Rank 2. Promises: X11, B11.

**Found by** a model's reading of the salvage, for the known issue that a lost hash ends it.

**Symptom.** The last primary has lost an update and the header of its entry. With the ledger down and a profile that had not seen the later writes, `export --salvage` exited 0 without them.
It printed only that more may be missing. One transient `EIO` had the same effect on a copy that was salvageable whole, until the provider's next start.

**Cause.** The provider knew that the log had been longer, but answered from the truncated one. It also kept any failed replay as unusable.

**Fix.** The replay notes the latest signed checkpoint among the abandoned records, and `ReadPending` returns it as the copy's target. Clients already verify that, name the entries and require `--allow-missing`.
After an I/O error the provider answers `CatchingUp`, and repeats the replay for a request 5 s later. The third failure is final, so a lasting error still yields the log's first part.

**What no fix can give.** Each later root depends on the lost hash, so no later entry can be verified. If the last checkpoints are lost or unreadable too, nothing on the disk shows that they existed.

**Cost.** With a lasting I/O error, a salvage succeeds only at its third attempt, after 10 s. No format changes.

**Test.** `lone_primary_that_has_lost_a_hash_reports_the_later_entries_without_the_ledger`, `salvage_that_ends_before_a_lost_hash_gets_the_last_checkpoint_as_evidence` and
`read_errors_end_a_salvage_early_only_if_they_persist`. The first and the last failed without the fix.
