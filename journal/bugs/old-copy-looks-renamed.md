# A restored backup reverted an edit if another file once had the same contents

Status: fixed. Rank 2. Promises: F4, F9.

**Found by** the simulation of devices that edit in turns, in seed 1 of its scenarios.

**Symptom.** A directory was replaced by an older copy. Its first `sync` uploaded an outdated file, and the later edit
became a conflict copy.

**Cause.** `mark_missing_paths` took the file for the renamed form of a missing one with equal contents.

**Fix.** A file that has the time of its own old version, and not that of any such source, is no rename.

**Failed attempts.** None.

**Cost.** None.

**Test.** `turns::bucket_equals_the_model_after_every_scenario`.
