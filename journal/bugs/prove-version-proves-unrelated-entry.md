# prove_version proved an unrelated entry

An independent model-run test found this. It was given the number of a version in a shared folder.

**Cause.** The call has no path, and a folder's numbers overlap the vault's.

**Fix.** It fails if a shared folder has a version with that number. That check loads the folders' histories.

**Cost.** The call loads the history of each shared folder, and fails if one is unavailable. That was not measured.

**Test.** `shares::api::documents_and_queued_edits_follow_a_folder_into_its_share_and_out`.
