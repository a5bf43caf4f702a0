# A full data disk blocks the start if the journal ends on it

Status: open. Rank 3. Promises: W9.

**Found by** an independent model-run test of the store.

**Symptom.** Another program fills the disk of `data/` while the provider is stopped, and an extra disk has free space. The
provider stays unhealthy, and reads exit 4. This is a regression of `44f5a19c`.

**Cause.** Until the disk is confirmed, `Store::open` enables the extra directories only if the journal ends in one, so the boot
record has no space.

**Fix.** None was attempted, because no time remained for its independent test. `44f5a19c` stays, because it fixes losses.

**Test.** [An expected failure](../../tests/known-bugs/3-store/full-larger-data-disk-blocks-start.py).
