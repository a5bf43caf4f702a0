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

## Independent check

A model-run check compared each row with the former test.

| Row | Verdict |
|---|---|
| Concurrent updates | Weaker. It compared only the length of the value. It now expects each writer's 10 bytes. |
| Torn writes, a damaged copy, an unreadable copy | Weaker. They compared only lengths, so wrong bytes passed. `read_length` now checks the bytes too. |
| The lock of a suspended process | Weaker. It had lost its timeout, so an unlimited wait would hang it instead of failing it. It has one again. |
| The plain value of 0.1, and the marker | As strict for stored data. The assertion that a marker is written is correctly deleted, since nodes refuse programs of 0.1. |
| `FaultyStore` | As strict. It counts and fails transactions and cache writes, which are all the writes of a store. |
| The vault's two tests | As strict. Their assertions are unchanged, and they still damage every copy. |
| The simulated power loss | As strict. The device ID is a relaxed write, so `device.0` is its only copy. |
| The fuzz target | Weaker. A torn write yields no arbitrary length field. The new `copy_with_any_flipped_bit_is_rejected` covers each bit of a copy, but the decoder is still not fuzzed. |

## Independent check

A model that wrote none of these changes compared each row with the earlier test. All are as strict, except that the fuzz target is **narrower**, as its row says. The power loss still destroys the device ID,
which has only the copy `device.0`. Two original scripts that opened a document offline with a new cache [needed a change](../device-checks.md#the-original-scripts).
