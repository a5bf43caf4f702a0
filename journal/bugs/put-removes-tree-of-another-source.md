# `put` removed a tree that another source had stored below it

Status: fixed. Rank 1. Promises: F4.

**Found by** an independent model-run test of the file commands.

**Symptom.** An unchanged directory removed 20 photos.

**Cause.** A nested `put` dropped the record of who stored them.

**Fix.** Each base belongs to its nearest source, and sources keep their ancestors.

**Failed attempts.** Forbidding removals for every other directory broke the documented replacement of a tree by a new
build.

**Cost.** A source on another file system removes nothing.

**Test.** `put_removes_only_what_the_same_source_or_its_rebuild_had`, which fails without the fix.
