# A profile recovered with `--bucket-index` ignored later imports

Status: fixed. Rank 1. Promises: A5, X10.

**Found by** an independent model-run test of imports.

**Symptom.** Its reads were stale, and its `revoke` changed only the old bucket.

**Cause.** Any `--bucket-index` pinned the profile for good, and a pin suppressed the successor for every command.

**Fix.** Only a replaced bucket is pinned, together with its generation on the ledger, and the pin ends when that
changes. Earlier pins are dropped. A pinned profile says so in each command, and its changes of access fail.

**Failed attempts.** None.

**Cost.** The pin file has contents now. A pinned command sends one ledger query.

**Test.** `every_command_of_a_device_that_selected_the_bucket_by_index_acts_on_its_successor`. It was not run without
the fix; the reproduction script shows the symptom on d96856e.
