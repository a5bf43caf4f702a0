# An import failed a guest's running `export`

Status: fixed. Rank 4. Promises: X2, X10, P1.

**Found by** an independent model-run test.

**Symptom.** The export exits 1 with "the key is not authorized".

**Cause.** The fence refuses the guest, and `export` followed a successor only at its start. By the code, the next export then refused the
old bucket's `FILE.partial`.

**Fix.** The command is repeated in the successor, which discards the partial file of a bucket that it has replaced. A guest's command is
also repeated after a fence that has been removed.

**Failed attempts.** None.

**Cost.** The export starts over. In a bucket that has had a fence, a read-only key's write is refused twice.

**Test.** `running_export_of_a_guest_continues_in_the_successor` failed without the fix. The repetition after a removed fence has no test.
