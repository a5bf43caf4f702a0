# A key that was granted in a full bucket could not read its own archive

Status: fixed. Rank 3. Promises: X6, B11.

**Found by** an independent model-run test of the clients.

**Symptom.** `--archive FILE get` and `ls` exited 1 with "this profile has no key".

**Cause.** Such a guest has the file keys only from its invitation, and an archive was opened without them.

**Fix.** An archive uses the profile's file keys for its network.

**Failed attempts.** None.

**Cost.** Until the bucket has a key entry, that guest needs its profile, and not only its phrase, to read the archive.

**Test.** `files::guest_that_is_invited_to_a_full_bucket_reads_its_archive`.
