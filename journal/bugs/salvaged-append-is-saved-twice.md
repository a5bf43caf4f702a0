# An `append` was saved twice if a salvage had copied it as unconfirmed

Status: fixed. Rank 2. Promises: W4, P3.

**Found by** an independent model-run test of imports.

**Symptom.** One primary holds an entry as a proposal while the owner salvages and imports the bucket. The others then refuse it. The command
exits 0, and the new bucket has its plaintext twice.

**Cause.** After a refusal by a replaced bucket, `append_plaintext` removed the unconfirmed write, and so did not search the successor for it.

**Fix.** The write is kept, as it was for a retry.

**Failed attempts.** None.

**Cost.** The command reads the successor's latest headers. If one is that of a deleted blob, it exits 1 and has to be repeated.

**Test.** `refused_append_that_the_successor_holds_is_stored_exactly_once` failed without the fix. The finder's script passes.
