# A device of 0.4 reports a new policy as a failed verification

Status: open. Rank 3. Found by an independent model-run test.

- **Symptom:** Upgraded nodes serve 0.4 devices. After any upgraded device's `share` or `grant`, the 0.4 device, also another user's, exits 3 with "malformed Policy" on get, put, sync and export. Its `devices revoke` reaches the ledger and then fails. An upgrade of the device repairs it, with no loss. Regression.
- **Cause:** Policy version 4 (proof/src/policy.rs) came without a new version of the device protocol.
- **Repeats:** 4 of 4.

**Test** None. Its reproduction runs an earlier release, and no fixture is recorded yet.
