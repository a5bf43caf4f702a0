# No guest could use a live bucket whose last imported policy was inactive

Status: fixed. Rank 2. Promises: A2, Decision 9. A regression of
[inverse-key-has-access-during-import](inverse-key-has-access-during-import.md).

**Found by** an independent model-run test of the import fixes.

**Symptom.** An import by d96856e is killed before its final policy, and the owner uses that bucket. `grant` exits 0, but upgraded primaries
refuse the key.

**Cause.** Every later policy kept the marker of an inactive one, for which primaries admitted only the owner.

**Fix.** Primaries do so only if the policy also has a second marker, among its deleters, which only this release's import writes. A change
of the policy removes the first marker.

**Failed attempts.** Rejected in design: only removing the marker, after which earlier guests have no access until the next `grant`.

**Cost.** Such a bucket keeps its inverted keys as grants, as under d96856e. A policy with 256 deleters and auditors has no room for the
second marker.

**Test.** `keys_that_are_granted_after_an_inactive_policy_have_access` failed without the fix. The finder's script passes.
