# A new note followed an unrelated directory into a shared folder

An independent model-run test found it. A note was queued in a new directory. Another device created a directory of that name,
renamed it and shared it, and the members could read the note.

`find_ancestor_creation` adopted any later directory of that name, and the note then followed its renames. It now adopts
another device's directory only if the user shares that under the same path. The note otherwise keeps its path.

**Cost.** The resolution of a new file also follows its ancestors' later versions, in the catalog that it has loaded. That was not measured.

Test: `documents::identity::new_file_follows_no_rename_of_a_directory_that_another_device_has_created_later` in bucketlog-vault.
