# One primary's read errors blocked a salvage from an intact one

Status: fixed. Rank 3. Promises: X1, X11.

**Found by** an independent model-run test of [the fix that caused it](salvage-skips-copy-being-indexed.md).

**Symptom.** One primary is dead, one gets EIO, and one is intact. `export --salvage` keeps exiting 4 with "the provider is catching up".

**Cause.** The provider reported each storage error as `CatchingUp`, which the client takes for an index in progress.

**Fix.** The salvage service reports a storage error with the status `INTERNAL`, so the client uses the other copies.
A provider that always answers `CatchingUp` [was a separate bug](unready-provider-blocks-salvage.md).

**Failed attempts.** None.

**Cost.** A copy whose first read fails is skipped like an unreachable one, even if the error is transient.

**Test.** `tests/known-bugs/fixed/read-error-blocks-salvage.py`.
