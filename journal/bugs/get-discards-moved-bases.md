# `get` discards the bases of a deleted shared folder

Status: fixed. Rank 2.

**Found by** an independent model-run test.

**Symptom.** After `rm` of a shared folder, an outdated device runs `get` and `sync`, which uploads the deleted files to the vault.

**Cause.** The bases moved during the pass of `get`, which scans only the restored paths and took the others for absent.

**Fix.** A relocation scans the whole tree. See [the design](../sync-bases-between-buckets.md).

**Cost.** [The design](../sync-bases-between-buckets.md#costs) lists the costs.

**Test.** `turns::folder_cases::get_keeps_the_bases_of_a_deleted_folder`.
