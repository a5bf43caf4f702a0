# A wrongly corrected record crashes the provider after each restart

Status: fixed for new records, and open for those of store versions 1 and 2. Rank 3. Promises: O5.

**Found by** an independent model-run test of the store.

**Symptom.** Multi-bit damage with the CRC-32 syndrome of one bit, about one random case in a million, is corrected wrongly. The
provider can then exit at the bucket's next write, after every restart.

**Cause.** `correct_record` accepts a body by its CRC alone, and nothing verifies a corrected checkpoint against the log or its
signatures.

**Fix.** The header of every record but an entry now encodes a 16-bit XXH3 of the body, which must confirm a correction. For a typical update, a wrong
correction is then ten times rarer than damage that the CRC-32 misses altogether.

A record that an earlier release wrote keeps the old risk until compaction rewrites it. It has only its CRC, and O4 requires its correction.
No decoder can do both: the same bytes result from one flipped bit in one record, and from several in another. Only a second copy, in a footer or at a peer, could decide, and the correction does not consult one.

**Failed attempts.** Comparing a corrected checkpoint with the log was not built. It would pass the script, but leave the policy, the limits and the
signatures of the same record unchecked.

**Cost.** Store version 3, which earlier releases refuse. The upgrade rebuilds no index. A header's own check has 48 bits in place of 64.

**Test.** `damage_with_the_syndrome_of_one_bit_is_not_corrected`, which fails without the fix, and `every_flipped_bit_of_a_version_2_record_is_corrected`.
`damage_to_a_version_2_record_with_the_syndrome_of_one_bit_is_not_corrected` is the expected failure.
