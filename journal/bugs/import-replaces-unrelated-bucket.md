# An import from another network replaced an unrelated bucket

Status: fixed. Rank 1. Promises: P5, X10.

**Found by** an independent model-run test of imports.

**Symptom.** The destination network's own files disappeared from `init --recover`.

**Cause.** The command replaced every earlier index without looking at its contents.

**Fix.** The current bucket is compared with the archive entry by entry, as in
[known-import-strands-writes](known-import-strands-writes.md). After `--roll-back`, its guests get no access to the
imported entries.

**Failed attempts.** None.

**Cost.** That of the [commit point](recover-selects-abandoned-import.md).

**Test.** `import_from_another_network_replaces_no_unrelated_bucket_and_says_that_the_old_one_stays_writable`. It was
not run without the fix; the reproduction script shows the symptom on d96856e.
