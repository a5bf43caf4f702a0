# A slow joining primary that fetched blobs on demand passed its release challenge

Status: fixed. Rank 2. Promises: M5, B18.

**Found by** an independent model-run test of audits.

**Symptom.** A bucket moves to three new primaries, of which one keeps no blob and is paused during the migration. It answers its
release challenge, and a former primary deletes its copy. Two honest copies remain. It showed for 16 of 16 buckets, and without
the pauses for 1 of 13.

**Cause.** There were two, and no run told them apart. A supplier cached `is_joining` for 1 s, in which the primary could confirm its copy and answer. And a lag period
covered every entry that the supplier had stored within it, which on another new primary is the whole log.

**Fix.** The ledger reports the bytes that a primary has confirmed, and no lag covers them. A permission for one bucket is never cached. The challenge does not start
or count while a loss or an outage permits a fetch. See [conclusive-audits.md](../conclusive-audits.md#release-challenges).

**Test.** `lag_does_not_permit_an_entry_of_a_confirmed_copy`, and the tests of release challenges in `obligations.rs`. Only
[the script](../../tests/known-bugs/fixed/last-joiner-passes-release-challenge.py) covers the race with the confirmation.
