# An owner that undid a late revocation got a verdict against an honest provider

Status: fixed. Rank 3.

**Found by** an independent model-run test. A provider with a guest's receipt was down for over 256 rounds. The owner revoked the guest and granted it again, and the guest's dispute gave a `withheld_entry` verdict.

**Cause.** If the current policy admitted the entry, a primary searched only 256 rounds for a revocation.

**Fix.** It searches 65,536 rounds whenever the log has had a policy. A revocation later than that, and a quota that was full only after the first 256 rounds of a log without a policy, still have no defense.

**Cost.** The answer to such a dispute can read 65,536 rounds in place of 256. That was not measured.

**Test.** `tests/known-bugs/fixed/repeated-grant-frames-provider.py`.
