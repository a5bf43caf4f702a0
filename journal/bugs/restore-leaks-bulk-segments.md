# A restored journal leaves bulk segments that are never deleted

Status: open. Rank 4.

**Found by** the [independent check](../promise-check.md#the-fifth-check) of bulk disks and online repair, on real processes.

**Symptom.** After `restore-journal`, the bulk segments of the last 5 to 10 s before the loss stay on their disks for good, also once their entries are deleted. The same holds for every
segment that is newer than an accepted old copy of `data_directory`. One run left 40 MB beside 33 MB of live blobs. `provider disks` shows their size as "not of this data_directory",
but not their names, so the operator can free them only by draining and emptying the disk. No saved write is lost, and the blobs are ciphertext.

**Cause.** A start commits a file only if the journal has the boot and the position at which it was written. It leaves any other file alone, because the later journal may return.

**Options.** Delete such files once the provider has recovered all buckets under a new incarnation. That gives up the blobs of [a data volume that returns](../../docs/protocol.md#a-disk-that-returns),
so it is safe only after `restore-journal`. Or let `provider disks` list the files. Neither is built.

**Script.** [restore-leaks-bulk-segments.py](../../tests/known-bugs/4-store/restore-leaks-bulk-segments.py)
