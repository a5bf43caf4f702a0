# Test changes: the device's storage

`DiskStore` moved from `bucketlog-client` to `bucketlog-state`, and `StateStore` became asynchronous. The new tests are in `crates/bucketlog-state/tests/stores.rs` unless a row says otherwise.

| Earlier test | Now | Reason |
|---|---|---|
| `concurrent_stores_on_one_directory_lose_no_update` | `disk_store_conforms` (`check_concurrent_updates`) | It has 6 writers instead of 4, with both durabilities. |
| `write_that_is_torn_at_any_byte_leaves_the_old_or_the_new_value` | The same name | It now covers both orders of the copies. |
| `damage_to_either_file_loses_nothing_and_is_repaired` | `damage_to_either_copy_loses_nothing_and_is_repaired` | Moved. |
| `unreadable_copy_loses_nothing_and_is_replaced` | The same name | Moved. |
| `lock_of_a_suspended_process_is_neither_awaited_forever_nor_broken` | The same name, and the client's `lock_of_a_suspended_process_is_worth_a_retry` | The exit code belongs to the client's error. |
| `value_of_version_1_is_read_and_replaced` | `plain_value_of_release_0_1_is_read_and_replaced` | The plain file is removed, and no marker replaces it. |
| `first_release_finds_a_value_of_a_later_format` | `marker_of_release_0_3_is_no_value` | The marker was written only to stop a program of release 0.1. Existing markers are still recognized. |
| The client tests' `FailingStore` and `CountingStore` | `FaultyStore` | The assertions are unchanged. |
| The vault's `read_of_a_path_with_a_damaged_edit_fails_until_that_is_discarded` | The same name | It truncates both copies of the edit, because one damaged copy no longer loses it. |
| The vault's `damaged_local_state_is_rebuilt` | The same name | It flips a byte of each file, and the cache now has an empty lock file, which first gets one byte. |
| The sync simulation's power loss | The same | It empties the index and the device ID under their new file names. |
| The fuzz target of the stored state | The same | It no longer calls the decoder of a copy, which is private to `bucketlog-state`. That decoder has only checked slicing, and the test of torn writes runs it on every prefix. |
