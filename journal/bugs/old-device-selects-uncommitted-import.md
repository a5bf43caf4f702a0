# A device on d96856e selects an uncommitted import, and its saved writes are stranded and then deleted

Status: fixed. Rank 1. Promises: X8 ("no device selects its bucket"), X10, P5, Decisions 2 and 9. It takes an `import` that is killed near
its end, and an owner's device that is not upgraded.

**Found by** an independent model-run test of upgrades.

**Symptom.** After the old bucket's fence, every tried command of the old device exits 1: "run `bucketlog switch`". That, or `init
--recover`, selects the uncommitted bucket 1, which **confirms its writes**. Upgraded devices stay on bucket 0. The repeated `import` exits
0 with bucket 2, without those writes. The device stays on bucket 1 even after its upgrade, and `delete-bucket`, which export.md advises for
an abandoned import, deletes it without `--current`.

**Cause.** The target is fenced only after the source (`finish_import` in `bucketlog-client/src/archive/import.rs`), but d96856e takes it
for complete once the archive's last entry is copied (`derive_write_id`). By the code, its `init --recover` is therefore also wrong while
later entries are copied, or after an abort at that stage. `find_resumable` skips a bucket with a device's write without reporting it, and
`is_current_after_import` never protects an unfinished import.

**Fix.** The nodes stop that release at each of its ways into the bucket. Before the archive's last entry, the import records its source on
the ledger, whose answer to that release's query then names the source as the successor, so `switch` and `init --recover` select the current
bucket. The ledger rejects the `SetSuccessor` of `switch --bucket-index`. Primaries refuse the policy with which that `switch` would remove
a fence: it kept the inverted keys, and let a paused import commit over later writes. That release's `import` takes a fence for a successor,
so it resumes no bucket of this release, and the ledger creates none while a commit is pending.

That release [can still be given the index](old-device-names-unfinished-import.md) of such a bucket.

**Failed attempts.** The first fix only protected the write, so the devices still split. Rejected in design: a first entry that d96856e
takes for unfinished, after which it could recover no import; and a successor that does not exist, which it would store in its profile.

**Cost.** One more ledger transaction per import, and two lookups per created bucket other than an owner's first. After a kill behind the
fence, devices on d96856e exit 1, and the owner gets no further bucket, until an upgraded device of the owner runs a command.

**Test.** `earlier_release_is_referred_from_an_uncommitted_import_to_its_source`,
`earlier_release_can_neither_remove_a_fence_nor_import_beside_it` and `incomplete_copy_with_a_write_of_an_earlier_release_is_protected`
failed without the fix. They send that release's requests. With its real program, an import was killed or paused after each of 6 rounds: no `import`,
`switch` or plain `init --recover` stranded a write.
