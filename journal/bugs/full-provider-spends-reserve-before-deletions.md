# A full provider spends its deletion reserve before it reaches the deletions

Status: fixed. Rank 3. Found by an independent model-run test.

**Symptom** A provider with 150 MiB missed the later files. The user removed all but the first two, with one `rm` each. The provider stayed behind with 17 MiB free, also after a restart.

**Cause** Once the bucket had shrunk, the provider copied missed blobs that were still live, until the first half of the reserve was gone. The second half needed an upper bound of the rest, which counted deleted blobs.

**Fix** The provider fetches a range and judges it by its real size. See [full disks](../full-disks.md).

**Cost.** [The design](../full-disks.md#limits) lists the costs. A refused range costs its download of up to 2 MiB.

**Test** `full_provider_catches_up_once_the_blobs_that_exceed_its_reserve_are_deleted` in `tests/simulation/full_disks.rs`.
