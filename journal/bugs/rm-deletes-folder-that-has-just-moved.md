# `rm` deleted a shared folder that another device had just moved

Status: fixed. Rank 1. It was found by reading, during the design of [the checks of `rm`](../file-identity.md).

**Symptom.** `mv` of a shared folder exits 0 while another device runs `rm` of it or its parent. The folder's bucket is deleted for all members.

**Cause.** `rm` deleted the bucket before it appended anything to the vault, so nothing ordered it with the move.

**Fix.** `rm` first replaces the folder by an empty directory, in a record that expires unless it is the next entry. It fails if the folder has moved. The 16th attempt has no condition, and attaches a moved
folder again. The directory's version stays until the bucket is deleted, and makes [any later `rm`](repeated-rm-leaves-folder-to-members.md) continue there. A `mv` whose folder was removed meanwhile fails.

**Cost.** One more record and one more request to the ledger. After an interruption, the owner sees an empty directory while the members keep the folder, until `rm` is repeated. A folder that the 16th attempt
attaches again gets new version numbers.

**Tests.** `shares::deletion_keeps_a_folder_that_has_been_moved` and `move_of_a_folder_that_has_just_been_deleted_fails` failed without the fix. `interrupted_deletion_of_a_folder_leaves_its_directory_and_can_be_repeated` covers the new order.
