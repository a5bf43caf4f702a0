# One flipped bit in the last commit record looked like a rollback

Status: fixed. Rank 3. Promises: O4.

**Found by** a review of the store, confirmed by the test below.

**Symptom.** After a kill, with one flipped bit in the header or the padding of the last commit record, the disk no longer
covered the provider's last signature. The provider then counts every bucket as lost.

**Cause.** `is_torn` found no commit record, or a sector of zeros in its padding, and the start cut the journal before that
record.

**Fix.** The scan skips a commit record whose header is intact or one bit from it, if the file holds its whole length.

**Failed attempts.** None.

**Cost.** None.

**Test.** `flipped_bit_in_the_last_commit_record_before_a_power_loss_is_no_rollback`.
