# A device on d96856e selects an uncommitted import, and its saved writes are stranded and then deleted

Status: open. Rank 1. Promises: X8 ("no device selects its bucket"), X10, P5, Decisions 2 and 9. It takes an `import` that is killed near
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

**Fix.** Partial. `import` now refuses to leave such a write behind, and `delete-bucket` needs `--current`;
`uncommitted_import_with_a_write_of_an_earlier_release_is_protected` failed without that. The devices still use different buckets until the
owner chooses one. A first entry that d96856e takes for unfinished would prevent that, but that release could then follow no import.

**Failed attempts.** None.

**Cost.** None.

**Test.** [An expected failure](../../tests/known-bugs/1-import/old-device-selects-uncommitted-import.py).
