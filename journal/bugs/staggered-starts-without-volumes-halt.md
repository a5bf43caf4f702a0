# A bucket halts if its primaries lose their volumes in turn and get them back at once

Status: fixed. Rank 1. Promises: O8.

**Found by** an independent model-run test of the fix for [volume-return-halts-buckets](volume-return-halts-buckets.md).

**Symptom.** The primaries start on empty mount points 4 s apart. All volumes then return together, and the bucket takes no writes.

**Cause.** Each empty disk recovered the bucket from its peers and claimed it. So all three volumes are old copies.

**Fix.** The provider no longer starts without its volume. A replaced disk is a mounted file system again, and a missing one is not. So
the provider records the mount point beside its configuration, and checks it each time that it opens the store.
[unrecorded-volumes-halt](unrecorded-volumes-halt.md) is the part that remains.

**Failed attempts.** The volumes cannot resume a bucket that was written meanwhile: its three primaries saved those writes without the ledger, and
only on the temporary directories. They cannot tell that from an idle bucket either, for which these were considered and not built:

- Claiming at the first vote. The first write to every bucket after any disk loss would then need the ledger, against W5.
- Releasing unused claims at a clean stop. The disk would then need the ledger after every ordinary restart, and a crash would still halt.
- Refusing every empty directory. A replaced disk must rebuild itself (O2).

**Cost.** An operator who moves the data from a volume to the file system around it must delete `provider.volume`.

**Test.** `provider_refuses_a_missing_volume_and_accepts_a_replaced_one`, which fails without the fix. The script imitated volumes by renaming
directories, which no provider can tell from a replaced disk, and in that form it still halts. With tmpfs mounts in their place, it halted before
the fix and passed after it.
