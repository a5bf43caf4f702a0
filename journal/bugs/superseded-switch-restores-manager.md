# A superseded `switch` or `import` restores a manager that the owner has revoked

Status: fixed. Rank 1. Promises: C9, C8, docs/reference/archives.md ("Of concurrent commands one commits, and the others exit 4"). It takes a command
that is paused within one round trip near its end.

**Found by** an independent model-run test of imports.

**Symptom.** The command is paused while it appends the target's fence. The owner repeats it on another device, and then runs `manager
revoke`. The first command continues and exits 4, but the revoked manager can move the current bucket again, to any operator. Nothing says
so.

**Cause.** `Replacer::copy_delegation` in `bucketlog-client/src/replacement.rs` reads both delegations after the pause, finds them
different, and calls `set_delegation` on the target with its fresh version. Unlike `fence_target`, it checks no generation; only the later
commit fails.

**Fix.** The command reads the delegation's version, checks its generation, and then replaces only that version.

**Failed attempts.** None.

**Cost.** None.

**Test.** `superseded_switch_does_not_restore_a_revoked_manager` failed without the fix, as did the finder's script.
