# `sync` uploads edits of one shared folder to the members of another

Status: fixed. Rank 1.

**Found by** an independent model-run test.

**Symptom.** A laptop edits a shared folder offline. Another device renames it, and shares a new directory of the same path with another user. `sync` exits 0, and that user reads the edits.

**Cause.** The folder's pass adopted the bases of every bucket that had held its path.

**Fix.** A moved base records its bucket, and a change at or below a base of another bucket fails. See [the design](../sync-bases-between-buckets.md).

**Cost.** [The design](../sync-bases-between-buckets.md#costs) lists the costs.

**Test.** `turns::folder_cases::edits_of_one_folder_stay_out_of_the_next_folder_at_its_path`.
