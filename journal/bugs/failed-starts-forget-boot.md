# After 4,096 failed starts a provider took its disk for rolled back

Status: fixed. Rank 3. Promises: W5.

**Found by** an independent model-run test of the store.

**Symptom.** A provider whose port was in use for an hour registered a new incarnation.

**Cause.** The store kept only the last 4,096 boots, and a forgotten boot covers no position.

**Fix.** It keeps every boot.

**Cost.** 13 bytes for each start, in memory and in each index snapshot.

**Test.** `boot_is_kept_after_many_failed_starts`.
