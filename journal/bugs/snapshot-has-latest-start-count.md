# A copy that has the latest start count is opened

Status: open. Rank 1. Promises: B3, W2, O8.

**Found by** the developer of the fixes for [snapshot-after-crash-erases-extra-disk](snapshot-after-crash-erases-extra-disk.md),
[uncounted-old-directory](uncounted-old-directory.md) and [old-extra-directory-loses-entries](old-extra-directory-loses-entries.md), of which it is the remainder.

**Symptom.** Three primaries crash, start on snapshots from that run while the ledger is down, and save a sequence number twice.
An independent model-run test showed the same with the ledger up, if they crash before they anchor the write, which takes up to 1 s.

By the code, any counted copy does the same if no count is kept outside it, as with a read-only configuration directory and no extra directory.
A snapshot of an extra directory from the run that crashed is refused by the ledger, but only after the store has started a segment in
`data_directory` that hides the volume's later records. So is an old extra directory at the first start after an upgrade.
A snapshot of `data_directory` on a [full disk](full-data-disk-blocks-start.md) can damage the extra disks.

**Cause.** The counts change only at a start and at a clean shutdown.

**Fix.** None exists for the fork. The files and the peers' answers are those of a power loss at the time of the snapshots, after which the providers
must not wait for the ledger (W5).

**Failed attempts.** The mount point and the start counts were built, and such a snapshot passes both.

**Test.** [An expected failure](../../tests/known-bugs/1-store/snapshot-has-latest-start-count.py), for the fork.
