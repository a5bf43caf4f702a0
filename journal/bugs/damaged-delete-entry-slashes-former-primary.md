# One flipped bit in a delete entry slashes a former primary

Status: fixed. Rank 1. Promises: E8.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** A challenge finds a damaged delete entry and becomes overdue, and the bucket migrates. The provider loses 500 credits and is evicted, although
it holds every live blob.

**Cause.** `build_settlement` declared each sampled deleted blob lost, and 17 of them exceed the allowance for damage.

**Fix.** The provider copies the delete entry from a current primary. Those serve a non-member only delete and collapse entries, and only while the
ledger lists a challenge of it in that bucket.

**Failed attempts.** Rejected without being built: counting the damaged entry once. The ledger cannot check which blobs it covered, so any delete entry would
excuse any dropped blob.

**Cost.** The challenge stays open until a current primary answers. [A delete entry that they have collapsed](collapsed-delete-entry-slashes-former-primary.md)
needed a second fix.

**Test.** `former_primary_ends_an_overdue_challenge_of_a_damaged_delete_entry`.
