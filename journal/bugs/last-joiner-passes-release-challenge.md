# A slow joining primary that fetches blobs on demand passes its release challenge

Status: open. Rank 2. Promises: M5, B18.

**Found by** an independent model-run test of audits.

**Symptom.** A bucket moves to three new primaries, of which one keeps no blob and is paused during the migration. It answers its
release challenge, and a former primary deletes its copy. Two honest copies remain. It showed for 16 of 16 buckets, and without
the pauses for 1 of 13, so the control can fail too.

**Cause.** Not confirmed. The fix of [audit-passes-after-migration](audit-passes-after-migration.md) is incomplete.
`Gate::get_end_offset` caches `is_joining` for 1 s, in which the primary can confirm its copy and answer. A lag period was not
ruled out.

**Fix.** None was attempted, because no time remained for its independent test. The first step is to tell those two causes apart.

**Test.** [An expected failure](../../tests/known-bugs/2-rules/last-joiner-passes-release-challenge.py).
