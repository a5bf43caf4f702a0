# A bucket that is created again after a ledger loss never gets its migration back

Status: fixed. Rank 3. Found by an independent model-run test.

**Symptom.** The ledger loses a sign-up and a migration, and the company repeats the request. The ledger then lists epoch 0, and a new device can neither read nor write.

**Cause.** A provider counted a bucket that the ledger lacks as restored.

**Fix.** It remembers those buckets, and repeats its restoration when its feed has an epoch of one. Its marker stays until the ledger has them all, so a restart finds them again.

**Cost.** While the ledger lacks such a bucket, each start of the provider submits its proofs once more, in the background.

**Test.** `tests/known-bugs/fixed/repeated-sign-up-after-ledger-loss-lacks-migration.py`, which was seen to fail without the fix.
