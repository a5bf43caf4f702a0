# A start skipped a collapse entry that it could not read

Status: fixed. Rank 3. Promises: O3.

**Found by** an independent model-run review of the store.

**Symptom.** By reading: after one `EIO` during a start with lost state, a lost run was never restored, and its entries
pointed to removed records. The test shows only that the start went on.

**Cause.** `restore_runs` took the entry for damaged, and left its runs to the repair of that entry. An intact entry is
never repaired.

**Fix.** The start fails with the read error.

**Failed attempts.** None.

**Cost.** With lost state, a permanently bad sector in a policy, delete or collapse entry of a collapsed log needs the
operator, who copies the file.

**Test.** `start_with_lost_state_does_not_skip_an_unreadable_collapse_entry`.
