# Removals used up the reserve of a full bucket

Status: fixed. Rank 3. Promises: F19.

**Found by** an independent model-run test of the file commands.

**Symptom.** `rm` and `gc` were refused.

**Cause.** Removals that keep the history spent the reserve.

**Fix.** They no longer do.

**Cost.** A full bucket refuses them. A reserve that is already spent does not return, and a `gc` that frees nothing can
still spend it.

**Test.** `removals_leave_the_reserve_to_a_deletion`, which fails without the fix.
