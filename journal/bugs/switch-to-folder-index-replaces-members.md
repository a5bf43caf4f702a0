# `switch` to a shared folder's index replaced the vault

An independent model-run test found this. The folder's bucket became the vault's successor and lost its members.

**Cause.** `Client::switch_bucket` always replaced the last successor of bucket 0.

**Fix.** It replaces the current bucket of the target's own lineage. `switch` and `init --recover` reject a folder's index.

**Cost.** None.

**Test.** `archive_shares::switch_undoes_and_redoes_the_roll_back_of_a_folder`.
