# Providers served old directories during a ledger outage, and forked a bucket

Status: fixed. Rank 1. Promises: B3, W2, W3, O8.

**Found by** an independent model-run test of the fix for [unrecorded-volumes-halt](unrecorded-volumes-halt.md), which caused it.

**Symptom.** Three providers started on old copies below their mount points while the ledger was down, and saved a second entry 1.

**Cause.** Only the ledger's record revealed an old directory, and equally old peers confirmed each other.

**Fix.** That of [refused-old-directory-erases-extra-disk](refused-old-directory-erases-extra-disk.md), which has the cost and the test.
