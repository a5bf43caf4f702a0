# An outer `put` erased the bases of a nested source

Status: fixed. Rank 1. Promises: F4.

**Found by** an independent model-run test of the file commands.

**Symptom.** An outer `put` erased the bases of a nested source, with exit code 0.

**Cause.** They were dropped to prevent their removal.

**Fix.** They stay, and the pass leaves that tree out.

**Cost.** None known.

**Test.** `nested_source_keeps_its_bases_during_a_put_of_the_outer_one`. It has not been run without the fix.
