# The empty bucket of a requested folder made every salvage fail

Status: fixed. Rank 3. Found by an independent model-run test. Release 0.4 has it.

**Symptom.** A company had submitted a `share --request`, and the user had not run `share`. `export --salvage` exited 4 with "malformed copy: it is empty".

**Cause.** A salvage never takes an empty copy for an empty bucket, and it included every folder's bucket on the ledger.

**Fix.** It omits a bucket that the vault has not attached, if an intact primary and the ledger show that it is empty.

**Cost.** It asks the primaries of each such bucket once more.

**Test.** `salvage_omits_the_empty_bucket_of_a_requested_folder`. It failed without the fix.
