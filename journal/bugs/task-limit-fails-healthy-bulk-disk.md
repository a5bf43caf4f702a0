# Under a task limit, a provider declares its intact bulk disk lost

Status: fixed.

**Found by** an independent model-run test.

**Symptom.** It declared a damaged disk, and copied all moved blobs from its peers.

**Cause.** Each read started a thread, and any error counted as an outage of the disk.

**Fix.** A read runs on the calling thread if no other can start. A lack of descriptors, threads or memory is no error of the disk.

**Cost.** A read on the calling thread has no timeout.

**Test.** `bulk_faults::lack_of_descriptors_is_no_outage_of_a_bulk_disk`. Only the report's script covers the task limit.
