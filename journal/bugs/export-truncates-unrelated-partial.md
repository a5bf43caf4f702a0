# `export FILE` destroyed an unrelated `FILE.partial`

Status: fixed. Rank 1. Promises: X5.

**Found by** an independent model-run test of export and import.

**Symptom.** A user's own `thesis.partial` was gone after `export thesis`. A symbolic link as `FILE` was replaced, and its target
stayed old.

**Cause.** Any file without a valid header counted as an interrupted export.

**Fix.** Such a file is reused only if it starts like an archive or has only zeros, which is what a kill or a power loss leaves. A
link is resolved first. A read error while resuming no longer truncates the file.

**Failed attempts.** None.

**Cost.** None.

**Test.** `export_keeps_an_unrelated_partial_file_and_follows_a_symbolic_link`, in which d96856e exits 0.
