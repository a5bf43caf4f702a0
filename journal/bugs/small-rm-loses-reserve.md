# After `rm` of a small file in a full bucket, no later `rm` works

Status: fixed. Rank 3. Promises: F19.

**Found by** an independent model-run test of the clients.

**Symptom.** The first `rm` spends the reserve, appends take its room, and the next `rm` exits 1 with a quota error.

**Cause.** `restore_reserve` stored a whole reserve or none, and none after `lacks_quota`.

**Fix.** Each collection stores as much of the missing reserve as fits.

**Failed attempts.** None.

**Cost.** One header request per collection. In a bucket that stays full, each `rm` that frees less than about 5 KiB
shrinks the reserve by up to that much, until one frees more.

**Test.** `collection::deletion_works_again_after_one_that_freed_less_than_it_appended`.
