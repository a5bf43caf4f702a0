# An import by d96856e that ends during another import's fence splits the devices

Status: fixed. Rank 2. Promises: X10.

**Found by** reading the code, and reproduced with that release's program.

**Symptom.** Both imports exit 0. The device on d96856e stays in its own bucket, and no other device sees its writes.

**Cause.** That release takes the fence for a successor, and so ends without replacing the source.

**Fix.** Only for an import that is still copying when the other one begins. That one makes the source the successor of its bucket on the
ledger, which stops it. The bug remains if the copy is then complete or empty, so the old import must stall for the whole other copy.

**Failed attempts.** The fix above, which passes the first script but not the current one. It cannot be extended to a complete or empty
bucket, which may be an application's independent one.

**Cost.** An import or a switch also ends an earlier release's running import of another archive, which has to be repeated.

**Final fix.** Nodes [refuse d96856e](../release-refusal.md), so none of its imports can run.

**Test.** None remains, because the bug needs a running d96856e program.
