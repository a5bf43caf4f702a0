# A bulk disk with spilled segments cannot return

Status: fixed.

**Found by** an independent model-run test.

**Symptom.** The start was refused, with the advice to empty the disk.

**Cause.** Any unlisted disk with files in `journal/` was refused.

**Fix.** A disk with this store's ID and only compacted segments is used again. Those segments are quarantined, because the journal has continued without them.

**Cost.** The quarantined segments keep their space on that disk.

**Test.** `spill::removed_disk_with_spilled_segments_can_return`.
