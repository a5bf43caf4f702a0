# `put` ignored `chmod` of a shared folder's directory, and `get` did not restore its time

Status: fixed. Rank 4. An independent model-run test found it.

**Symptom.** The owner changes a shared folder's local directory from mode 755 to 700, and runs `put` of its parent. `get` restored it with mode 755 and the time of the restore, and changed its parent's time. `sync` did not transfer the mode either.

**Cause.** The vault's pass skips the attached path, and the folder's pass has no node for its root.

**Fix.** The folder's pass ends by merging the local directory's attributes with those of the directory in the user's vault, by the rules of other directories (`tree/folder_root.rs`). Each user has its own.

**Cost.** A `put` that changes the directory's time or mode appends one record to the vault. The state's format has one more update, which release 0.4 cannot read. Devices whose modes differ at the upgrade get the permissions that all of them have.

**Tests.** `turns::folder_cases::put_and_get_transfer_the_attributes_of_a_folders_directory` and `sync_transfers_the_mode_of_a_folders_directory`. Both failed without the fix.
