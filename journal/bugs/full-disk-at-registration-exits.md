# A full disk during the registration made the provider exit

Status: fixed. Rank 3. Promises: W9.

**Found by** a review of the store, confirmed by the test below.

**Symptom.** The provider exited with "the journal's disk is full" if the disk filled while it registered an incarnation.

**Cause.** `run_sessions` took every I/O error of a session as fatal. `open_store` also retried `ENOSPC` but not `EDQUOT`.

**Fix.** A session that ends for lack of space or quota, with a store that has not failed, is started again once the store
opens.

**Failed attempts.** None.

**Cost.** The provider may register one more incarnation.

**Test.** `provider_waits_for_disk_space_during_its_start_and_its_registration`. It was seen to fail for the registration.
