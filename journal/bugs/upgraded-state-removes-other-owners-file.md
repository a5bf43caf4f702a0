# In an upgraded profile, the first `put` to another owner's bucket removes a file

Status: fixed. Rank 2. Promises: F4.

**Found by** an independent model-run test of the clients.

**Symptom.** d96856e has run `put Photos`. The upgraded profile joins a bucket that has the same `Photos/wedding.jpg`, and `put camera
Photos` removes that.

**Cause.** The fix of upgrade-drops-bases-of-second-owner let every owner's bucket start from the state of version 2, which names no bucket.

**Fix.** A guest starts from the put state of version 2, or from a directory's that another bucket has taken, only if the profile has that
release's cache directory for the bucket. The profile's own buckets always do.

**Failed attempts.** Rejected: requiring equal version numbers, which the first files of two buckets often have.

**Cost.** A guest whose bucket was imported since its last use with d96856e starts `put` without bases, so it makes conflict copies and
removes nothing.

**Test.** `sources::put_state_of_version_2_serves_a_guest_only_in_a_bucket_that_version_2_has_used`.
