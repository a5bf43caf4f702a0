# A restored journal leaves bulk segments that are never deleted

Status: fixed. Rank 4.

**Found by** the [independent check](../promise-check.md#the-fifth-check) of bulk disks and online repair, on real processes.

**Symptom.** After `restore-journal`, the bulk segments of the last 5 to 10 s before the loss stay on their disks for good, also once their entries are deleted. The same holds for every
segment that is newer than an accepted old copy of `data_directory`. One run left 40 MB beside 33 MB of live blobs. `provider disks` shows their size as "not of this data_directory",
but not their names, so the operator can free them only by draining and emptying the disk. No saved write is lost, and the blobs are ciphertext.

**Cause.** A start commits a file only if the journal has the boot and the position at which it was written. It leaves any other file alone, because the later journal may return.

**Fix.** The provider deletes such files once it has recovered: the ledger is current and shows no recovery period, no bucket is recovering, and no entry is missing. The later journal then has nothing that the current
one lacks. If it still returns, it counts as an old disk, and peers supply its blobs.

**Rejected.** Deleting a file once the current journal has each of its entries needs no ledger. But three primaries that all start on old copies have those entries too, and would each delete the blobs of the journal that returns.

**Test.** `old_copy_of_the_data_directory_is_detected_and_deletes_no_later_segment`, and [a script](../../tests/known-bugs/fixed/restore-leaks-bulk-segments.py).
