# One hung bulk disk blocks a provider's start

Status: fixed.

**Found by** an independent model-run test.

**Symptom.** The provider neither served nor exited, and named no disk.

**Cause.** The first reads of an extra directory had no timeout.

**Fix.** They run on a thread, and the start is refused after 30 s with the directory's name. A disk that hangs only later in the start [still blocks it](bulk-disk-hangs-later-in-start.md).

**Cost.** A start uses one more thread for each extra directory, and refuses a disk that takes over 30 s to answer.

**Test.** `disks::tests::directory_whose_read_hangs_is_not_responding`.
