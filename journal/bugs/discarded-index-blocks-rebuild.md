# The rebuild of a damaged index needs the space of a second index

Status: fixed.

**Found by** an independent model-run test.

**Symptom.** The provider repeated the rebuild indefinitely.

**Cause.** The discarded index stayed until the activation.

**Fix.** A rebuild that finds the disk full makes the markers durable, deletes the discarded index, and starts again.

**Cost.** On a full disk, the rebuild starts over once, and the discarded index is deleted before the start is confirmed.

**Test.** `spill::rebuild_uses_the_space_of_the_discarded_index`.
