# A first `get` creates its root with the default mode, and keeps that after a kill

Status: fixed. Rank 4. Promises: F1, F14.

**Found by** an independent model-run test of the open leads.

**Symptom.** With umask 022, a first `get` of a directory with mode 775 is killed. The repeated command exits 0, and the root has mode 755. Also, the root of a directory with mode 700 was seen with mode 755
while it already held a restored file, so other local users can read that file until the `get` ends. The script checks only the first.

**Cause.** `run_get_pass` in `bucketlog-sync/src/tree/get.rs` creates the root with `PathMapping::create_directory` and the default mode. It sets the stored mode at the end, and only if `is_new`, which is
not stored. The repeated command intersects both modes, as for any existing directory. d96856e has it too.

**Fix.** `get` and `sync` create a root with mode 1700, and give it the stored mode before anything else. An empty root
with mode 1700 counts as new, which covers a kill between the two steps.

**Failed attempts.** None.

**Cost.** None.

**Test.** `displacement::new_root_has_its_stored_mode_before_any_file_and_after_a_kill`.
