# Old copies were released although a new primary had lost its disk

Status: fixed. Rank 3. Promises: M5.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** The bucket was left with two copies.

**Cause.** A passed challenge outlived the disk.

**Fix.** The release waits for each recovery that began after the activation.

**Failed attempts.** None.

**Cost.** Version 3 of the rules.

**Test.** `disk_loss_after_a_passed_challenge_delays_the_release_until_the_recovery_ends`.
