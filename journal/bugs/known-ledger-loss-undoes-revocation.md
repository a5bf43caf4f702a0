# After an accepted ledger loss, a revoked device could pay, revoke and delete the bucket

Rank 1. An independent model-run test reproduced this on 0.4. [accepted-loss-undoes-revocation.md](accepted-loss-undoes-revocation.md) has the cause, the fix, its limits and the test.
Its original reproduction now passes.

**Cost.** That of [accepted-loss-undoes-revocation](accepted-loss-undoes-revocation.md).
