# A full data disk blocks the start if the journal ends on it

Status: fixed. Rank 3. Promises: W9.

**Found by** an independent model-run test of the store.

**Symptom.** Another program fills the disk of `data/` while the provider is stopped, and an extra disk has free space. The
provider stays unhealthy, and reads exit 4. This is a regression of `44f5a19c`.

**Cause.** Until the disk is confirmed, `Store::open` enables the extra directories only if the journal ends in one, so the boot
record has no space.

**Fix.** The boot record is written after the disk is [confirmed](../disk-confirmation.md). It first went to the disk with the most free space. Since the journal
[stays on one disk](../store-layout.md), it goes into one of two spare files of zeros, which is renamed. Deleting a reserve instead would hand its space to the other program.

**Test.** `provider_with_an_extra_disk_starts_if_the_disk_of_its_journal_is_full`, and
[a script with a full file system](../../tests/known-bugs/fixed/full-larger-data-disk-blocks-start.py).
