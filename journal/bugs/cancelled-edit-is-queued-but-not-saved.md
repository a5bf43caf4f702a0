# A cancelled edit was queued but not saved

An independent model-run test found this. `wait_until_saved` hung.

**Cause.** The dropped future skipped the notification after the store's write.

**Fix.** The write and the notification run in a task of their own.

**Cost.** None.

**Test.** `api::session_saves_a_cancelled_edit_and_that_of_another_process`.
