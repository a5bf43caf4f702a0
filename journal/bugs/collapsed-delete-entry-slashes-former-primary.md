# A former primary cannot answer for a damaged delete entry that its peers have collapsed

Status: fixed. Rank 1. Promises: E8.

**Found by** the developer of [the fix for damaged delete entries](damaged-delete-entry-slashes-former-primary.md).

**Symptom.** A challenge finds a damaged delete entry and becomes overdue. The bucket migrates, and the other primaries collapse that entry. The
challenge never ends, and the rules then evict and slash a provider that holds every live blob.

**Cause.** The provider's only way to answer was to copy the delete entry, which no primary has any more.

**Fix.** If no primary supplies the lost entry, the provider sends the exoneration for a later deletion. A collapse entry increases the dead bytes of
its epoch, so the first and last checkpoint of some epoch show one. It takes them from the ledger's activations and from the current primaries.
The ledger already accepted that exoneration, so a cheating provider gains nothing.

**Failed attempts.** None.

**Cost.** The provider gets an `uncommitted` verdict, which has no penalty.

**Test.** `former_primary_ends_an_overdue_challenge_of_a_delete_entry_collapsed_*`. Both timed out without the fix. The test of a continuing
primary passed without it.
