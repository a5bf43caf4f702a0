# A late mount of the data volume hides the boot segment and halts the bucket

Status: open. Rank 1. Promises: O8.

**Found by** an independent model-run test of the store.

**Symptom.** Three providers with extra disks, just upgraded from d96856e, start during a ledger outage on old copies of `data/`.
Their volumes are mounted over them while they run. After the ledger's return and a restart, all refuse the volumes. With
`accept-disk`, reads and appends exit 4 (observed for 21 s). Neither a salvage nor copying the hidden segment was tried. Before
`44f5a19c`, the consent recovered the bucket.

**Cause.** Since `44f5a19c` the boot segment is in `data/journal`, where the mount hides it. `Store::enable_extra_directories`
continues on the extra disk without checking that it still holds the lock of `data/`. The journal then has a gap, which is a total
loss.

**Fix.** None was attempted, because no time remained for its independent test. That function should check the lock, as in
[late-mount-marks-volume-lost](late-mount-marks-volume-lost.md). `44f5a19c` stays, because its bugs destroyed data after fewer
faults.

**Test.** [An expected failure](../../tests/known-bugs/1-store/late-mount-hides-boot-segment.py).
