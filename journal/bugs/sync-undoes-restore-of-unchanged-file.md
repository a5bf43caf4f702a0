# `sync` undid part of a tree that `get --version` had restored on an outdated device

Status: fixed. Rank 2. Promises: F3, F4.

**Found by** an independent model-run test of the clients.

**Symptom.** One device damages two files. Another has synchronized only the first, restores the tree with `get
--version`, and runs `sync`. That stored the first file, replaced the second with its damaged version, and exited 0.
d96856e does the same.

**Cause.** That of [sync-removes-undeleted-file](sync-removes-undeleted-file.md): the second file equalled its base.

**Fix.** The same. It covers the files that `get` did not have to write.

**Failed attempts.** None.

**Cost.** The same.

**Test.** `bases::restored_version_that_equals_the_base_is_stored`, which fails without the fix.
