# An audit of over 1,024 buckets ended its own possession claims

Status: fixed before its release. Rank 2.

**Found by** a model-run reading of [the redesigned audits](../conclusive-audits.md), and reproduced with three providers.

**Symptom.** With one primary stopped, an account's audit of a healthy one, with 2,500 samples of 1,500 buckets, was inconclusive for 211 buckets. Any user with 1,024 buckets on a provider could
end the claims of all other audits in the same way.

**Cause.** A provider's claims were one row of at most 1,024, because a supplier's lease must list all of them.

**Fix.** Each claim has its own row and deadline, and only a primary of the bucket can make one. A generation number in the key lets a restart end all of them with one write. While a provider has over 1,024, its
suppliers hold no lease, and ask the ledger for each fetch of an entry that is not recent. That cost was not measured. A restart, which precedes the large catch-ups, resets the count.

**Test.** `audit_of_more_buckets_than_a_lease_lists_passes_beside_a_silent_peer` and `later_claims_end_no_earlier_one_and_only_a_complete_list_permits_a_lease`.
