# The upgrade discarded the later state of a subdirectory

Status: fixed. Rank 1. Promises: F4.

**Found by** an independent model-run test of the file commands.

**Symptom.** The upgrade discarded the later state of a subdirectory, with exit code 0.

**Cause.** The merge compared a number that version 2 raised for any path.

**Fix.** It compares the versions of the bases first.

**Cost.** None known.

**Test.** `nested_state_with_later_bases_wins_although_the_enclosing_one_has_seen_a_longer_log`. It has not been run
without the fix.
