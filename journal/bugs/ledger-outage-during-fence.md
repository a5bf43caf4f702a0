# A ledger outage during an import's fence makes other devices exit 1 as "not authorized", and ends `sync --watch`

Status: fixed. Rank 3. Promises: P1, F13, W5, S5, docs/reference/archives.md ("Other devices wait during these steps").

**Found by** an independent model-run test of backup, restore and upgrade, first in a random run with faults.

**Symptom.** The ledger pauses after `import` has fenced the old bucket. All three primaries are healthy. `append` of a guest, and of the owner's other device, exits 1 with "the key is not authorized for this bucket; ask the bucket's owner to
run `bucketlog grant`". The guest's `sync --watch` exits 1, and so does not resume after the outage. The bucket takes no write until the ledger returns.

**Cause.** `fetch_head_and_successor` in `bucketlog-client/src/successor.rs` returns the primaries' `Unauthorized` if the ledger does not answer within 2 s (`let Some(..) = answer else { return result }`), although a fence refuses every guest.
For the owner, `append_plaintext` in `bucketlog/src/commands/entries.rs` drops the `Unavailable` of `check_not_replaced`, and reports the refusal. d96856e has no fence.

**Fix.** Only the ledger tells a fence from a missing grant, so a refusal now waits for its answer, and is "unavailable" without one.

**Failed attempts.** None.

**Cost.** During a ledger outage a revoked key gets exit code 4 instead of 1. A fenced bucket still takes no write until the ledger returns, because the commit may have happened.

**Test.** `fence_during_a_ledger_outage_is_reported_as_unavailable` failed without the fix.
