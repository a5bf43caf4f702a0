# A bucket halts if all its primaries ran without volumes that they had not recorded

Status: fixed. Rank 1. Promises: O8.

**Found by** a review of the fix for [staggered-starts-without-volumes-halt](staggered-starts-without-volumes-halt.md) and
[epoch-begun-without-volumes-halts](epoch-begun-without-volumes-halts.md), of which it is the remainder.

**Symptom.** Theirs, if none of the three primaries has a `provider.volume` when it starts without its volume:

- It has not yet run this release with the volume.
- Its configuration's directory is read-only, and the operator has not created the file.
- The volume is a directory on the configuration's own file system, which is renamed or bind-mounted.

**Cause.** The provider takes the empty directory for a replaced disk, and votes from it.

**Fix.** A provider changes disks only with consent. If its disk lacks the ledger's last incarnation or position, it exits before it registers,
unless the data directory has the file `accept-disk`. That covers an empty mount point, and an old copy below one. An empty directory is
checked before the store is created, so a volume that is mounted during a ledger outage is found. `provider.volume` is gone.

**Failed attempts.** Recording the mount point missed these cases and [bind mounts](bind-mount-hides-missing-volume.md). Resuming from the volumes
could fork the bucket, once three temporary directories may have saved a write.

**Cost.** Replacing a disk or restoring a copy takes one more step, which O2 did not have. So does damage that destroys the record of the
last incarnation or position. `accept_any_disk` waives the check and brings the halt back; `cluster up` sets it, since its data is beside its keys.
[Start counts](refused-old-directory-erases-extra-disk.md) were added later, for old copies.

**Test.** `provider_changes_its_disk_only_with_consent`, which fails without the check. The script passes once it no longer waits for the
refused providers to serve.
