# After `import --roll-back`, an idle device replaced a later edit with its old contents

Status: fixed. Rank 2. Promises: F4, F7.

**Found by** an independent model-run test of backup, restore and upgrade.

**Symptom.** The idle device uploaded a version that the archive lacked. It took the name, and the edit that followed
the import became a conflict copy.

**Cause.** A base that the log lacks made its file count as an edit, and the later upload wins.

**Fix.** If the file is unchanged, and the bucket's version was both modified and stored after it, the file becomes
`NAME (conflict local)` and is uploaded under that name.

**Failed attempts.** None.

**Cost.** No log orders the two versions, so the clocks decide which one has the name. Both are kept.

**Test.** `bases::idle_device_does_not_displace_an_edit_that_follows_an_import`.
