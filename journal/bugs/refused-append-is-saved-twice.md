# A refused `append` was saved later, so repeating it stored the bytes twice

Status: fixed. Rank 2. Promises: W4, P3.

**Found by** an independent model-run test of the providers.

**Symptom.** The leader crashed with the entry on its disk, and another device took the rest of the quota. `append` exited 1. After `fund`, its repetition
and the leader's restart, the log had the bytes twice.

**Cause.** `append` forgot a refused write, so the repetition had a new write ID. But no refusal revokes a signed entry that a primary holds, and a purchase, a
deletion or a grant makes it valid again.

**Fix.** The profile keeps a refused write as it keeps one that timed out, unless its write ID has expired or its bucket is replaced. The SDK's callers keep
their own write IDs, and docs/developer-guide.md now tells them to reuse one after `Refused`.

**Failed attempts.** None was built. Reporting `Unavailable` unless all three primaries refuse was rejected: a full bucket with one primary down would never report its
quota, and a Byzantine primary could still refuse and then propose.

**Cost.** Each refused `append` leaves up to 1 MiB in the profile until it is repeated. The repetition has `is_retry`, and the ciphertext of the first attempt.

**Test.** `append_after_a_refusal_submits_the_same_entry`.
