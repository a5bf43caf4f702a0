# `fund`, `manager`, `migrate`, `status` and `audit` acted on the replaced bucket

Status: fixed. Rank 2. Promises: X10, C9, B10.

**Found by** an independent model-run test of imports.

**Symptom.** On a device that had not followed an import, they exited 0 for the old bucket.

**Cause.** They never looked for a successor.

**Fix.** They follow it first, as do `prove`, `continuity` and `export`. The lookup needs no primary.

**Failed attempts.** None.

**Cost.** One ledger query and one fresh read, and about 2 s if either is unavailable.

**Test.** `every_command_of_a_device_that_selected_the_bucket_by_index_acts_on_its_successor`. It was not run without
the fix; the reproduction script shows the symptom on d96856e.
