# `share` during an upload makes `sync` drop its removals

Status: fixed. Rank 2.

**Found by** an independent model-run test.

**Symptom.** `sync` exited 0 and downloaded the deleted file again.

**Cause.** `resolve_intents` took the removal by the `Attach` record for the success of its own.

**Fix.** A record that attaches a folder keeps the base.

**Cost.** [The design](../sync-bases-between-buckets.md#costs) lists the costs.

**Test.** `turns::folder_cases::share_during_an_upload_keeps_its_removal`.
