# An audit got an honest provider slashed for one disk fault

Status: fixed. Rank 1. Suspected by an independent model-run test, by reading, and reproduced by a model-run developer.

**Symptom.** A disk fault damages 26 blobs, and `account audit` finds them before the scrub and the peers do. The provider lost 500 credits of its stake, in 12 of 16 runs.

**Cause.** The provider declared up to 32 entries one by one before it declared a damaged disk, which is free. The ledger slashes at the 17th declared blob that a challenge has sampled.

**Wrong guesses.** In 9 earlier runs, the peers' audits or the scrub found the damage first, because the store was small. With one blob in each of 26 buckets, too few challenges were running.

**Fix.** The provider declares a damaged disk after 12 entries. That leaves 4 blobs of the allowance for other faults of the last 30 days. Separate faults can still add up to more than it, as the rules state.

**Test.** [A script](../../tests/known-bugs/fixed/audit-slashes-provider-with-failing-disk.py), which failed in 6 of 8 runs without the fix, and in 0 of 12 with it.

**Cost.** A fault of 13 to 32 entries now starts a recovery period of the whole provider.
