# `rm` reported success without room to rewrite a pack

Status: fixed. Rank 2. Promises: F19, P1.

**Found by** an independent model-run test of the file commands.

**Symptom.** It exited 0 with the contents stored.

**Cause.** Neither the JSON nor the exit code had `lacks_quota`.

**Fix.** Both do, and the same command finishes once there is room.

**Cost.** The reserve still does not cover a whole pack, so such an `rm` needs more quota or another deletion.

**Test.** `rm_fails_until_the_contents_are_deleted`, which fails without the fix.
