# A stolen device makes a bucket refuse the entry of its own revocation

Status: fixed. Rank 4.

**Found by** an independent model-run test.

**Symptom.** After about 30 MiB of policy entries under a plan of 1 MiB, `devices revoke` exited 1.

**Cause.** All policy entries shared one limit, and a device may write them.

**Fix.** The limit does not apply to the first policy that names the ledger's new group key, which no device can predict, or to one that removes a granted key. Neither may add a key, so their number is bounded.

**Cost.** A primary decodes a policy entry that exceeds the limit. Release 0.4 still refuses that entry. That was not measured.

**Test.** `devices::delegated_access::bucket_over_its_entry_limit_accepts_revocations`.
