# A wrongly corrected record crashes the provider after each restart

Status: open. Rank 3. Promises: O5.

**Found by** an independent model-run test of the store.

**Symptom.** Multi-bit damage with the CRC-32 syndrome of one bit, about one random case in a million, is corrected wrongly. The
provider can then exit at the bucket's next write, after every restart.

**Cause.** `correct_record` accepts a body by its CRC alone, and nothing verifies a corrected checkpoint against the log or its
signatures.

**Fix.** None has been attempted yet. Comparing a corrected checkpoint with the log would pass the script, but leave the policy,
the limits and the signatures of the same record unchecked. A correction needs a second, independent checksum, and so a new format.

**Test.** [An expected failure](../../tests/known-bugs/3-store/known-miscorrected-record-stops-provider.py).
