# An auditor gets the access that the owner grants to another key

Status: fixed. Rank 1.

**Found by** an independent model-run test.

**Symptom.** An auditor named a key as its delegate. The owner granted that key `--delete`, and the auditor deleted a blob.

**Cause.** `Policy::set_access` found the member by its delegate, which needs no consent, and raised both keys.

**Fix.** A grant to a key separates it from the member whose delegate it was. The same holds for a new member's two keys.

**Cost.** [The design](../complete-revocation.md#costs) lists the costs.

**Test.** `grant_to_a_delegate_gives_its_member_nothing` in `bucketlog-proof`.
