# One lost blob made a salvage omit a guest's last write

Status: fixed. Rank 3. Promises: X1, X11.

**Found by** an independent model-run test of the fixes to export and salvage.

**Symptom.** With an unrelated blob lost and no ledger, the guest's unconfirmed entry was neither included nor named.

**Cause.** A lost entry may be a revocation, so the check of unconfirmed entries forgot all grants at it.

**Fix.** A later saved entry proves its writer's access again. Without one, nothing tells the guest from a revoked key, and its
entry stays out.

**Failed attempts.** None.

**Cost.** None.

**Test.** `faulty_primary_cannot_add_a_repeated_outdated_or_unauthorized_entry`, in its last assertion.
