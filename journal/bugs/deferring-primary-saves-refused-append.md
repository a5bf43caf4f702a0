# A primary that defers keeps an append that it has refused

Status: open. Rank 2. Found by an independent model-run test.

**Symptom.** A provider was slow for 30 s, and was then cut off from its peers for 2 to 3 s. Meanwhile the owner revoked a guest, the guest appended, and the owner granted access again. The append ended as `Refused`,
and was saved after the link had healed. That happened in 4 of 4 runs, and in 1 of 3 after only 5 s of slowness.

**Cause.** A primary that [defers](../stragglers.md) answers `CatchingUp`, but keeps the entry and forwards it. The client takes that answer as proof that the primary has no copy. This is the remainder of
[known-refused-append-is-saved-later](known-refused-append-is-saved-later.md), and deferral makes it reachable after seconds of slowness.

**Options.** None was built.

| Option | Obstacle |
|---|---|
| The primary drops what it refuses. | A later entry of the same batch could then overtake it. |
| The client counts `CatchingUp` as a possible copy. | Beside a primary that lags for days, no refusal for a full quota would be final. |
| A new refusal says that the entry stays queued. | It needs a new version of the device protocol. This is the fix to make. |

**Test.** `append_that_a_straggler_has_refused_is_not_saved` in the simulator's tests is an expected failure. It shows the kept entry, and not the revocation.
