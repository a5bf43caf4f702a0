# The same bad blocks count against the damage allowance every minute

Status: fixed. Rank 1. Promises: E8.

**Found by** an independent model-run test of the core's promises, and a review of the rules for late answers.

**Symptom.** A challenge finds 9 damaged blobs while both peers are down. After 61 s the provider is slashed.

**Cause.** The provider declares the loss again after each repair period of 60 s, and each declaration counted against
`Allowance::DamagedBytes`.

**Fix.** `count_damage` remembers the counted ranges while the provider has an overdue challenge in the bucket.

**Failed attempts.** None.

**Cost.** One table. Each renewed declaration still pays the fee of 0.01 credits.

**Test.** `damaged_blob_that_no_peer_supplies_counts_once`.
