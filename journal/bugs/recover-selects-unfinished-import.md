# Recovery selected an interrupted import on another network

Status: fixed. Rank 2. Promises: X8, P5.

**Found by** an independent model-run test of imports.

**Symptom.** `get` returned an old version from a partial copy.

**Cause.** Bucket 0 was never checked.

**Fix.** An import marks its bucket as unfinished on the ledger before it copies. `init`, `init --recover` and `switch`
refuse such a bucket.

**Failed attempts.** None.

**Cost.** That of the [commit point](recover-selects-abandoned-import.md).

**Test.** `unfinished_import_grants_nothing_and_is_never_selected`. It was not run without the fix; the reproduction
script shows the symptom on d96856e.
