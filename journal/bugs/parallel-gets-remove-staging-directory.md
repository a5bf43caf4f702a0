# Parallel `get` commands into one directory fail

Status: fixed. Rank 4. Promises: P1.

**Found by** an independent model-run test of the operator's tools.

**Symptom.** About 1% of the `get` commands of single files into one directory exit 1 with "No such file or directory".

**Cause.** A staging directory is locked only after its creation. In between, another process took it for abandoned and removed it.

**Fix.** A process that cannot lock its new directory, or finds it gone afterwards, creates another, up to 8 times.

**Failed attempts.** None.

**Cost.** None.

**Test.** `staging::tests::directory_that_another_process_takes_before_its_lock_is_created_again`.
