# A device of release 0.4 got a final refusal of an entry that was still queued

Status: fixed. Rank 2. Found by a model-run review, by reading.

**Symptom.** A primary that held an entry answered such a device with `Unauthorized`, `Fenced` or `Limit`. The device could report that as final, although a grant or a purchase could still have the entry saved.

**Cause.** Version 2 of the protocol has no `Queued`, so the provider sent its cause.

**Fix.** It sends `CatchingUp` for those causes. The device repeats its request until the entry is saved or dropped, or until its timeout.

**Limits.** That release still takes the refusals of the two other primaries as final, which no provider can change.

**Cost.** While two primaries keep such an entry, that device reports a timeout without the cause.

**Test.** `refusal_of_a_queued_entry_has_the_encoding_of_release_0_4` now has those causes. It was not run without the fix, and no program of release 0.4 was run.
