# `switch` did not undo the roll-back of a shared folder

An independent model-run test found this. After `import --roll-back`, `switch --bucket-index 0` restored only the vault, and `init --recover --bucket-index 0` read the rolled-back folder.

**Cause.** Both followed each folder to its last successor.

**Fix.** A replaced vault is frozen, so it records the bucket that each folder had with it. `switch` makes those current, and a pinned profile reads and exports them.
The order matters, because a device that follows a folder's successor records it in the current vault. With the vault first, that overwrites the indexes that a repeat needs. With the folders first, it overwrites those that a switch back needs.
`Client::switch_with_shares` therefore switches the folders while both vaults are fenced, and commits the vault last.

**Cost.** Both vaults take no writes while the folders are switched, 32 at a time. That was not measured.

**Test.** `archive_shares::switch_undoes_and_redoes_the_roll_back_of_a_folder`.
