# An import by d96856e split the devices after an upgraded one was killed behind its commit

Status: fixed. Rank 1. Promises: X10, P5.

**Found by** an independent model-run test of the import fixes.

**Symptom.** The old `import` exits 0 with bucket 2, which saves its writes. Upgraded devices and recovery stay on bucket 1.

**Cause.** That release takes a fence for a successor. The ledger refused a new bucket only until the commit, although the target is fenced
for longer.

**Fix.** It refuses one until the step `Finish`. `create_bucket` and `import --request` perform that step, also if the fenced bucket is
lost.

**Failed attempts.** None.

**Cost.** After such a kill, a payer cannot create a bucket from an earlier request until the owner has repeated `import --request`.

**Test.** `earlier_release_gets_no_bucket_until_the_fence_of_a_committed_import_is_removed` failed without the fix. The finder's script
passes.
