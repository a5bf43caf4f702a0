# A directory lost its bases when renamed out of an enclosing target

Status: fixed. Rank 1. Promises: F4.

**Found by** an independent model-run test of the file commands.

**Symptom.** A directory lost its bases when renamed out of an enclosing target, with exit code 0.

**Cause.** Merging states deleted the nested one.

**Fix.** A link to the enclosing state remains.

**Cost.** None known.

**Test.** `directory_keeps_its_bases_if_it_is_renamed_out_of_an_enclosing_target`. It has not been run without the fix.
