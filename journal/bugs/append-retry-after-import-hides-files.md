# An `append` that was repeated after an import hid saved files

Status: fixed. Rank 1. Promises: B2, B5, P3, P5, F20.

**Found by** an independent model-run test of the clients.

**Symptom.** A recovered device omitted three files, and its `rm` deleted them.

**Cause.** The stored ciphertext had a link that described the old log, and readers trusted it in the new one.

**Fix.** Blobs are written without a link, and readers ignore the links of earlier blobs. That also covers applications
that retry by themselves.

**Failed attempts.** Rejected: binding links to a bucket, which would invalidate every link at an import.

**Cost.** A new device reads the appended blobs that no file entry's link covers.

**Test.** `keys::link_of_a_blob_from_another_log_hides_no_file`.
