# An append that got a final refusal is saved after a later grant

Status: open. Rank 2. Found by an independent model-run test.

**Class** false failure.

**Trigger** An ordinary fault. A read-only guest appends through the SDK while its large packets to one primary are dropped. The owner then grants write access, and the link recovers.

**Got** `append` returns `Refused`. The entry is saved 1 s after the grant, and the caller is not told.

**Expected** A refused entry is never saved, or the result is `Unavailable`.

**Cause** Two refusals for 1 s are final in bucketlog-client, which neither withdraws the entry nor closes the third connection. TCP retransmits it, and `check_admission` applies the later policy.

**Same mistake** By docs/sdk.md, a refusal for the quota or the term, followed by a purchase. The CLI did not show it, since it exits.

**Repeats** 3 of 3. The control passes.

**Test** `tests/known-bugs/2-protocol/known-refused-append-is-saved-later.py`, an expected failure.
