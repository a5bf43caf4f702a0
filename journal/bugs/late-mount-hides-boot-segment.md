# A late mount of the data volume hides the boot segment and halts the bucket

Status: fixed. Rank 1. Promises: O8.

**Found by** an independent model-run test of the store.

**Symptom.** Three providers with extra disks, just upgraded from d96856e, start during a ledger outage on old copies of `data/`.
Their volumes are mounted over them while they run. After the ledger's return and a restart, all refuse the volumes. With
`accept-disk`, reads and appends exit 4 (observed for 21 s). Neither a salvage nor copying the hidden segment was tried. Before
`44f5a19c`, the consent recovered the bucket.

**Cause.** Since `44f5a19c` the boot segment is in `data/journal`, where the mount hides it. `Store::enable_extra_directories`
continues on the extra disk without checking that it still holds the lock of `data/`. The journal then has a gap, which is a total
loss.

**Fix.** A start writes no segment until its disk is [confirmed](../disk-confirmation.md). A provider that waits opens a volume that is mounted meanwhile, and
one that serves exits without writing to it.

**Test.** `volumes_that_are_mounted_during_the_wait_for_the_ledger_are_served`, `serving_provider_exits_without_changing_a_volume_that_is_mounted_over_its_directory`,
and [a script with real mounts](../../tests/known-bugs/fixed/late-mount-hides-boot-segment.py).
