# An interrupted `restore-journal` refuses its repetition

Status: fixed.

**Found by** an independent model-run test.

**Symptom.** After a kill before the consent was written, neither the command nor the provider ran.

**Cause.** The command refused any journal, also its own.

**Fix.** It replaces a journal that has its marker and has never been activated.

**Cost.** None.

**Test.** `lost_disks::restored_journal_has_every_log_after_a_power_loss_at_any_step`.
