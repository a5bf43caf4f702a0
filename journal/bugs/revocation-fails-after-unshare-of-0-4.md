# `devices revoke` fails after an `unshare` under 0.4

Status: open. Rank 4. Found by an independent model-run test.

- **Symptom:** Every `devices revoke` exits 1, also after one with `--use-phrase` has succeeded. `rm FOLDER` ends that, and the error does not say so. Regression against 0.4.
- **Cause:** `update_bucket` (sharing/revocation.rs) returns `None` for a refusal by a bucket without registered members, and nothing records that the phrase has confirmed the removal.
- **Repeats:** 3 of 3.

**Test** None. Its reproduction runs an earlier release, and no fixture is recorded yet.
