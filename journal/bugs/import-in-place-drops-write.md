# An import into a company user's empty bucket discards another device's saved write

Status: fixed. Rank 1. Promises: W2, X7, X8, decision 2.

**Found by** an independent model-run test of backup, restore and upgrade.

**Symptom.** A user moves to a new network with `import --request`, and the company creates bucket 0. The user's phone runs `init --recover`, which selects it.
While the laptop imports, the phone's `append` is reported saved. The import exits 4 and advises a retry. The retry exits 0 without `--roll-back` or any
mention of that write, and replaces the bucket with one that lacks it. `init --recover --bucket-index 0` is refused as an unfinished import, and
docs/reference/archives.md says to run `delete-bucket` on it. It takes no fault.

**Cause.** `Predecessor::find_resumable` in `bucketlog-client/src/archive/import.rs` imports in place into the current bucket if it is empty and another account pays,
and nothing fences the devices that already use it. The retry's `inspect_predecessor` skips the comparison for `is_unfinished_import` unless `ends_with_device_write`
(`import_copy.rs`), which looks only at the last entry that is no policy. Here imported entries follow the device's. By the code, a log that ends with a device's delete entry
passes too, and `check_final_state` ignores writes that such a bucket saves during the retry. d96856e strands every write that is not in the archive.

**Fix.** The retry searches the whole unfinished import for a device's blob or deletion, and refuses if it finds one. It also refuses if such a bucket cannot be read, and checks for writes again behind the fence.

**Failed attempts.** None.

**Cost.** The owner has to copy that write by hand and pass `--roll-back`: its sequence number belongs to an entry of the archive. A fence cannot prevent it, because it would take sequence number 0.

**Test.** `write_between_the_entries_of_an_unfinished_import_is_not_left_out` failed without the fix.
