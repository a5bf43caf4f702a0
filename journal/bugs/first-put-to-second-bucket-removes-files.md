# The first `put` to a second bucket removes another person's file

Status: fixed. Rank 2. Promises: F4.

**Found by** an independent model-run test of the clients.

**Symptom.** A profile has stored `Photos/wedding.jpg` in its own bucket. It joins a bucket on another network whose
owner has the same file. Its first `put camera Photos` there removes the owner's file and exits 0. Without the earlier
use of the other bucket, the file counts as unseen and stays. It remains in the history. A first `sync` also applies
deletions in this way.

**Cause.** `select_file` (vault `files/tree/store.rs`) starts each log from a copy of the last used state, even if the
log is no import of that one. `remove_unknown_bases` then matches the bases by contents.

**Fix.** A state starts only from that of a bucket of the same owner, because only the owner can import. Two unrelated
buckets of one owner are still taken for an import.

**Failed attempts.** None.

**Cost.** None.

**Test.** `sources::first_put_to_the_bucket_of_another_owner_removes_nothing`.
