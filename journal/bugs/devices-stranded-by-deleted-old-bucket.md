# Devices never followed an import once the old bucket was deleted

Status: fixed. Rank 3. Promises: X10, P1.

**Found by** an independent model-run test of imports.

**Symptom.** Their commands exited 4 forever.

**Cause.** Only the deleted log named the successor.

**Fix.** The [commit point](recover-selects-abandoned-import.md) stores it on the ledger, which a client asks after a
refusal or a timeout.

**Failed attempts.** None.

**Cost.** The first command waits for one timeout.

**Test.** `phrase_and_devices_find_the_current_bucket_after_the_others_are_deleted`. It was not run without the fix; the
reproduction script shows the symptom on d96856e.
