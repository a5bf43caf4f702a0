# After an interrupted `sync`, a private directory got mode 755

Status: fixed. Rank 2. Promises: F1, F14.

**Found by** an independent model-run test of the file commands, by reading.

**Symptom.** Another device removed a directory of mode 700 just before a write below it, whose `sync` was then
interrupted. The next `sync` accepted the default mode that replay had given the directory.

**Cause.** `reset_implicit_directories` ran only in the pass that had sent the commit.

**Fix.** It runs wherever the intent of an upload is resolved.

**Failed attempts.** None.

**Cost.** None.

**Test.** `commits::directory_that_an_interrupted_commit_creates_again_stays_private`.
