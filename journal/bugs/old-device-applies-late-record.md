# A device on d96856e applies a record that upgraded devices reject

Status: open. Rank 2. Promises: F4, F6.

**Found by** an independent test of the fixes of the queue, by reading.

**Symptom.** A provider saves a record after its successor, or a `put` names a pack that `gc` has just closed. The old
device applies the record, or its other writes. Its `gc` then makes that the state of all devices, with the later edit
as a conflict copy.

**Cause.** That release ignores commit IDs, and the record is sent before anyone knows that it will be late.

**Fix.** None. The old device behaves as it does among devices of its own release.

**Failed attempts.** Rejected: a guard that stops that release in every bucket that an upgraded device has written,
which ends all mixed use for a rare fault.

**Cost.** None.

**Test.** None.
