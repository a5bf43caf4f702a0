# A guest whose grant an import copied had no file key

Status: fixed. Rank 3. Promises: X9, X10.

**Found by** an independent model-run test of imports.

**Symptom.** Its commands failed with "this profile has no key" until an earlier member wrote.

**Cause.** The import copied the grant, but not the key entry that followed it.

**Fix.** Later entries are copied by default, and `import` and `switch` share the file key after the commit.

**Failed attempts.** None.

**Cost.** One key entry in a shared bucket.

**Test.** `only_a_rollback_undoes_a_deletion_or_discards_another_history`. It was not run without the fix; the
reproduction script shows the symptom on d96856e.
