# One flipped bit in a shortened pack was lost state

Status: fixed. Rank 4. Promises: O4.

**Found by** an independent model-run test of the store.

**Symptom.** The bucket went back to before the pack.

**Cause.** References keep the pack's original length, and the correction required the exact one.

**Fix.** `decode_record` takes the length from the header, after correcting one bit of it if necessary.

**Test.** `flipped_bit_in_a_shortened_pack_is_corrected`, which reports lost state without the fix.
