# A refused start removed the extra disks from another provider's directory

Status: fixed. Rank 1. Promises: O7.

**Found by** an independent model-run test of the store.

**Symptom.** After one start with the wrong key, the right provider had lost state and refused its extra disk.

**Cause.** `Store::open` rewrote `disks` and removed leftover files before it checked the identity.

**Fix.** Checking and changing are separate steps, and every check comes first.

**Test.** `start_with_another_key_changes_no_file`, whose comparison of all files fails without the fix.
