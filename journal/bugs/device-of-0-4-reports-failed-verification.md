# A device of 0.4 reports a new policy as a failed verification

Status: fixed. Rank 3. Found by an independent model-run test.

- **Symptom:** Upgraded nodes serve 0.4 devices. After any upgraded device's `share` or `grant`, the 0.4 device, also another user's, exits 3 with "malformed Policy" on get, put, sync and export. Its `devices revoke` reaches the ledger and then fails. An upgrade of the device repairs it, with no loss. Regression.
- **Cause:** Policy version 4 (proof/src/policy.rs) came without a new version of the device protocol.
- **Repeats:** 4 of 4.

**Fix.** The device protocol has version 3, so a provider knows a device of 0.4 by its ALPN name. It replaces each response that has a later policy with the refusal `Invalid`, which
[that release prints and does not retry](../release-refusal.md). Refusing all such devices would be simpler, but the providers are upgraded first, and every user would be locked out until then.

**Cost.** A program of 0.4 that reads raw entries is also refused at such a policy, although it might not have decoded it.

**Test.** `device_of_release_0_4_is_served_until_it_would_read_a_later_policy`.
