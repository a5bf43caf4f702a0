# `get` renames an ignored file to a name that `sync` uploads

Status: fixed. Rank 1. Promises: F11.

**Found by** an independent model-run test of the clients.

**Symptom.** The bucket has a template `.env` from before the rule `.env`. The user writes a secret into the local one.
`get` of the directory replaces it with the template, and renames it to `.env (conflict local)`. The next `sync`, or a
running `sync --watch`, uploads that, and all devices and guests receive the secret.

**Cause.** `run_get_pass` (vault `files/tree/get.rs`) scans with `Selection::Paths`, which has no ignore rules, and
`IgnoreRules::is_ignored` does not match the local conflict copy of an ignored name.

**Fix.** A rule that ignores a name also ignores its local conflict copies. A copy whose name is shortened, from over
238 bytes, is not recognized.

**Failed attempts.** None.

**Cost.** None.

**Test.** `ignore::local_conflict_copy_of_an_ignored_file_is_ignored`.
