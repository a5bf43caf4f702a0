# A stolen device kept an accepted folder after `devices revoke` had exited 0

Rank 1. An independent model-run test reproduced this on 0.4. [stolen-device-replaces-delegate.md](stolen-device-replaces-delegate.md) has the cause, the fix, its limits and the test.
Its original reproduction now passes.

**Cost.** That of [stolen-device-replaces-delegate](stolen-device-replaces-delegate.md).
