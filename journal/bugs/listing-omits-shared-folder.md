# A new device's listing omitted a shared folder

An independent model-run test found this. It succeeded with only the vault's files.

**Cause.** `list_document_states` skipped a folder without a cache.

**Fix.** It refreshes such a folder, or fails. `wait_until_saved` reads only the queue.

**Cost.** A listing fails offline if a shared folder has no cache.

**Test.** `documents::identity::listing_of_a_new_device_has_the_shared_files_or_fails`.
