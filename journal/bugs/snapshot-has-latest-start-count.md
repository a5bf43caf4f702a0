# A copy that has the latest start count is opened

Status: fixed. Rank 1. Promises: B3, W2, O8.

**Found by** the developer of the fixes for [snapshot-after-crash-erases-extra-disk](snapshot-after-crash-erases-extra-disk.md),
[uncounted-old-directory](uncounted-old-directory.md) and [old-extra-directory-loses-entries](old-extra-directory-loses-entries.md), of which it is the remainder.

**Symptom.** Three primaries crash, start on snapshots from that run while the ledger is down, and save a sequence number twice.
An independent model-run test showed the same with the ledger up, if they crash before they anchor the write, which takes up to 1 s.

By the code, any counted copy does the same if no count is kept outside it, as with a read-only configuration directory and no extra directory.
A snapshot of an extra directory from the run that crashed is refused by the ledger, but only after the store has started a segment in
`data_directory` that hides the volume's later records. So is an old extra directory at the first start after an upgrade.
A snapshot of `data_directory` on a [full disk](full-data-disk-blocks-start.md) can damage the extra disks.

**Cause.** The counts change only at a start and at a clean shutdown.

**Fix.** The start counts are deleted. A provider changes no disk and signs nothing until the ledger or two witnesses have [confirmed](../disk-confirmation.md) it.
If all three primaries roll back past a write that no other node has witnessed, [no fix exists](../disk-confirmation.md#the-limit).

**Failed attempts.** The mount point and the start counts were built, and such a snapshot passes both.

**Test.** `snapshots_of_all_primaries_wait_for_the_ledger_and_are_refused_unchanged`.
