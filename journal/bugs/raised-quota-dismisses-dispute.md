# An outdated quota dismissed a dispute

Status: fixed. Rank 2. Promises: B6, E1, C12.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** A receipt was dismissed as over the quota in a bucket that was 0.2% full.

**Cause.** Earlier limits were compared with the usage of a later checkpoint.

**Fix.** Limits that the checkpoint itself exceeds were raised before it, and do not apply. Providers also offer each of
the receipt's first 8 rounds.

**Failed attempts.** Rejected: using the current limits lets an owner frame a leader by buying quota afterwards.

**Cost.** Version 3 of the rules. Up to 10 answers per dispute instead of 2. A checkpoint within one entry of the old
limit needed [a second fix](earlier-quota-dismisses-dispute.md).

**Test.** `quota_that_a_checkpoint_exceeds_does_not_dismiss_a_dispute`.
