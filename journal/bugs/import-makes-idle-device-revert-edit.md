# After an import, an idle device reverted later changes

Status: fixed. Rank 2. Promises: F4, F7.

**Found by** an independent model-run test of the file commands.

**Symptom.** It uploaded its unchanged files.

**Cause.** Bases that the new log lacked were dropped, even if another device had stored those contents again.

**Fix.** Such a base moves to the first equal version from its `content_version` on.

**Failed attempts.** The imported entry count was rejected as the bound: a collapse or a second import hides it.

**Cost.** None known.

**Test.** `idle_device_follows_the_changes_after_an_import`, which fails without the fix.
