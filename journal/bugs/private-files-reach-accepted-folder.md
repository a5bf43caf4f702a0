# `sync` uploads a private edit to another user's folder

Status: fixed. Rank 1.

**Found by** an independent model-run test.

**Symptom.** After `mv Documents Private` and `accept INVITATION Documents`, another device's `sync` uploads its private edit to the inviter, and removes the inviter's file of equal name and contents.

**Cause.** The vault's bases moved by path, although the folder was no copy of that directory.

**Fix.** A base enters a folder only if `Catalog::follow_path` leads its version there. See [the design](../sync-bases-between-buckets.md).

**Cost.** [The design](../sync-bases-between-buckets.md#costs) lists the costs.

**Test.** `turns::folder_cases::private_changes_stay_out_of_an_accepted_folder`.
