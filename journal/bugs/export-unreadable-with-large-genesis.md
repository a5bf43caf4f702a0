# Exports of a network with a large genesis file were unreadable

Status: fixed. Rank 1. Promises: X1, X5, B11.

**Found by** an independent model-run test of export and import.

**Symptom.** With 800 allocations, `export` exited 0, and every reader refused the archive.

**Cause.** The writer did not check the frame limit of 64 KiB that the reader enforced.

**Fix.** The header may have 1 GiB, which also opens the existing archives. The reader's buffer grows only with the bytes that are
present, and the writer checks both limits.

**Failed attempts.** None.

**Cost.** None.

**Test.** `archive_of_a_network_with_many_allocations_is_readable`, in which `verify` of d96856e exits 3.
