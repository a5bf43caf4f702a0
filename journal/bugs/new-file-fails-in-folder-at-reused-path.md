# New files could not be synchronized to a folder at a reused path

Status: fixed. Rank 3. An independent model-run test found it, as a regression of [the check for old copies](new-profile-uploads-old-copy-to-other-folder.md).

**Symptom.** A file that was new in a folder's directory before its first pass failed in every `sync`, with "it was changed outside this shared folder", if another folder had had that path. So did the first
`sync DIRECTORY Trip/photos` of an unrelated directory. Each file then needed its own `put`.

**Cause.** `mark_possible_copies` applied to every unsynchronized root, not only to copies.

**Fix.** Two facts exclude a copy. The last pass of the enclosing directory had found no such path, which the vault's state records as `Intent::NewDirectory`. Or the earlier folder can be read, and has never had one
of the directory's paths. Any other directory is ambiguous and still fails, and one `put` of it stores all of its files.

**Cost.** The first pass at a reused path loads the earlier folder's history. The state's format has one more intent, which release 0.4 cannot read. If a `get` precedes the first `sync`, only the second fact applies.

**Tests.** `turns::folder_cases::new_directory_of_a_synchronized_one_enters_a_folder_at_a_reused_path` and `first_sync_at_a_reused_path_fails_only_for_a_possible_copy_and_until_put`. Both failed without the fix.
