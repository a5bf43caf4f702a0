# A device that was revoked before `accept` read the shared folder

Rank 1. An independent model-run test reproduced this on 0.4. [revoked-device-uses-pending-invitation.md](revoked-device-uses-pending-invitation.md) has the cause, the fix, its limits and the test.
Its original reproduction now passes.

**Cost.** That of [revoked-device-uses-pending-invitation](revoked-device-uses-pending-invitation.md).
