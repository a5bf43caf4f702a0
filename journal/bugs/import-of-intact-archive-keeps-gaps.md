# An intact archive did not fill the gaps of a salvaged one

Status: fixed. Rank 1. Promises: X7, B11.

**Found by** an independent model-run test of imports.

**Symptom.** The second import exited 0 and copied nothing.

**Cause.** Resumption compared only write IDs, which both archives share.

**Fix.** Resumption compares each kind and blob hash. A lost entry is imported as a delete entry that covers only
itself, which distinguishes it from a collapsed one. An import that can fill such a gap makes a new bucket, with the
later writes. Gaps from format version 2 look like deletions and need `--roll-back`.

**Failed attempts.** None.

**Cost.** A resumed import downloads what it had copied.

**Test.** `intact_archive_fills_the_gaps_of_a_salvaged_one_and_keeps_later_writes`. It was not run without the fix; the
reproduction script shows the symptom on d96856e.
