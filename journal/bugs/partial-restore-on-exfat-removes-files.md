# A partial restore of a lost directory on exFAT caused removals

Status: fixed. Rank 1. Promises: F8, F12.

**Found by** an independent model-run test of the file commands.

**Symptom.** `sync` removed what `get` had not restored.

**Cause.** The new directory kept the bases of the lost one.

**Fix.** `get` clears the bases of a directory without an ID and without files.

**Cost.** None known.

**Test.** `incomplete_restore_of_a_lost_directory_causes_no_removal`, which fails without the fix.
