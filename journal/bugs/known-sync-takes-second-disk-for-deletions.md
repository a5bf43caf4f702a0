# `sync` of a second disk without an ID removes files that this disk never had

Status: fixed. Rank 2.

**Found by** an independent model-run test.

**Symptom.** Two FUSE mounts used one mount point in turn, and `sync` of the second removed the first one's additional file.

**Cause.** Without a directory ID, a state was selected by the local path alone.

**Fix.** Its key now includes the device's UUID from `/dev/disk/by-uuid`, or else the mount's source. The first disk that is used takes over the state of 0.4. Two disks with equal UUIDs or sources, or block devices without udev, are still told apart only by their files. The lookup of a UUID was not run on a real device. A marker file was rejected, because `put` must work on read-only disks, and a copy of the disk has the marker too.

**Cost.** On a disk without directory IDs, a pass reads the mount table. The state of 0.4 is renamed once, so that release no longer finds it. That was not measured.

**Test.** `tree::simulation::scripts::disks::second_disk_without_directory_ids_has_its_own_bases`.
