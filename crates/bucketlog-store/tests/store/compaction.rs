//! Deletion, compaction and scrubbing.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::{fs, io};

use bucketlog_proof::Entry;
use bucketlog_protocol::{LogReader, Storage};
use bucketlog_store::platform::{FileWriter, Interceptor, intercept_platform};
use bucketlog_store::{ScrubCursor, Store};

use crate::disk::{TestDisk, flip_bit, wait_until};
use crate::model::{ModelBucket, fill_buckets, verify_buckets};

const BLOB_BYTES: usize = 30_000;

fn count_journal_bytes(disk: &TestDisk) -> u64 {
    disk.list_segments().iter().filter_map(|path| fs::metadata(path).ok()).map(|metadata| metadata.len()).sum()
}

/// Returns a bucket of `count` blobs, of which every fourth is live.
fn fill_and_delete(store: &mut Store, count: u64) -> ModelBucket {
    let mut bucket = ModelBucket::new(0);
    for _ in 0..count {
        bucket.save(store, &[BLOB_BYTES]);
        store.sync_journal().unwrap();
    }
    (0..count).step_by(4).for_each(|start| bucket.delete(store, start + 1..start + 4).unwrap());
    bucket
}

#[test]
fn steady_writes_and_deletes_stay_below_twice_the_live_bytes() {
    let mut disk = TestDisk::new();
    (disk.config.segment_bytes, disk.config.zero_fill_bytes) = (1 << 20, 0);
    let mut store = disk.open_store();
    let (mut bucket, mut live_sequences) = (ModelBucket::new(0), Vec::new());
    for step in 0..600 {
        live_sequences.push(bucket.entries.len() as u64);
        bucket.save(&mut store, &[BLOB_BYTES]);
        if live_sequences.len() > 200 {
            let sequence = live_sequences.swap_remove(step * 7919 % 200);
            bucket.delete(&mut store, sequence..sequence + 1).unwrap();
        }
        store.sync_journal().unwrap();
        if step >= 200 && step % 50 == 0 {
            store.compact_journal().unwrap();
            assert!(count_journal_bytes(&disk) < 2 * 200 * BLOB_BYTES as u64, "step {step}");
        }
    }
    assert_eq!(store.get_statistics().live_blob_bytes, 200 * BLOB_BYTES as u64);
    bucket.verify(&store).unwrap();
}

#[test]
fn deleted_log_is_reclaimed_in_the_background_and_can_be_copied_again() {
    let disk = TestDisk::new();
    let mut store = disk.open_store();
    let mut buckets = fill_buckets(&mut store, 2, 1);
    (0..10).for_each(|_| buckets[0].save(&mut store, &[10_000; 40]));
    let old_id = buckets[0].entries[300].header.id();
    store.sync_journal().unwrap();
    buckets[0].delete_log(&mut store).unwrap();
    assert_eq!(store.find_entry(&buckets[0].id, &old_id).unwrap(), None);
    wait_until(|| count_journal_bytes(&disk) < 1 << 20);
    buckets[0].copy(&mut store, &[100, 700, 10_000], true).unwrap();
    verify_buckets(&buckets, &store).unwrap();

    let store = disk.reopen_without_index(store);
    assert!(!store.has_lost_state());
    verify_buckets(&buckets, &store).unwrap();
}

#[test]
fn superseded_metadata_is_reclaimed() {
    let mut disk = TestDisk::new();
    disk.config.min_garbage_bytes = 256 << 10;
    let store = disk.open_store();
    store.write_metadata(&[("kept", Some(b"value")), ("deleted", Some(b"value"))]).unwrap();
    (0..200).for_each(|index| _ = store.write_metadata(&[("cursor", Some(&[index; 10_000]))]).unwrap());
    store.write_metadata(&[("deleted", None)]).unwrap();
    store.compact_journal().unwrap();
    assert!(store.get_statistics().journal_file_bytes < 1 << 20);
    let expected = [("cursor".to_owned(), vec![199; 10_000]), ("kept".to_owned(), b"value".to_vec())];
    let mut actual = disk.reopen_without_index(store).list_metadata("");
    actual.retain(|(key, _)| key != "store/pending-checks");
    assert_eq!(actual, expected);
}

#[test]
fn power_loss_at_each_sync_of_a_compaction_loses_nothing() {
    for sync_count in 0.. {
        let disk = TestDisk::with_eager_compaction();
        let mut store = disk.open_store();
        let bucket = fill_and_delete(&mut store, 20);
        store.sync_journal().unwrap();
        let mut faults = disk.lock_faults();
        (faults.remaining_sync_count, faults.tear_seed) = (Some(sync_count), Some(sync_count.into()));
        drop(faults);
        let is_complete = store.compact_journal().is_ok();
        disk.cut_power(&store);

        let store = disk.open_store();
        bucket.verify(&store).unwrap();
        let store = disk.reopen_without_index(store);
        assert!(!store.has_lost_state());
        bucket.verify(&store).unwrap();
        if is_complete {
            return;
        }
    }
}

#[test]
fn blob_is_kept_until_its_deletion_is_durable() {
    let disk = TestDisk::with_eager_compaction();
    let mut store = disk.open_store();
    let mut bucket = ModelBucket::new(0);
    for _ in 0..20 {
        bucket.save(&mut store, &[BLOB_BYTES]);
        store.sync_journal().unwrap();
    }
    let mut deleted = bucket.clone();
    // Only the compacted file's sync succeeds.
    disk.lock_faults().remaining_sync_count = Some(1);
    deleted.delete(&mut store, 0..20).unwrap();
    assert!(store.compact_journal().is_err());
    disk.cut_power(&store);

    let store = disk.open_store();
    let is_deleted = store.load_bucket(&bucket.id).unwrap().unwrap().checkpoint.size == 21;
    if is_deleted { deleted } else { bucket }.verify(&store).unwrap();
}

#[test]
fn files_of_an_interrupted_replacement_are_removed() {
    let disk = TestDisk::new();
    let mut store = disk.open_store();
    let bucket = fill_and_delete(&mut store, 60);
    let read_file = |path| Some((fs::read(&path).ok()?, path));
    let originals: Vec<_> = disk.list_segments().into_iter().filter_map(read_file).collect();
    store.compact_journal().unwrap();
    drop(store);
    let replaced: Vec<_> = originals.into_iter().filter(|(_, path)| !path.exists()).collect();
    assert!(!replaced.is_empty());
    for (bytes, path) in &replaced {
        fs::write(path, bytes).unwrap();
        fs::write(path.with_extension("temporary"), &bytes[..100]).unwrap();
    }
    let store = disk.open_store();
    assert!(replaced.iter().all(|(_, path)| !path.exists() && !path.with_extension("temporary").exists()));
    bucket.verify(&store).unwrap();
}

#[test]
fn reads_during_deletion_and_compaction_find_no_damage() {
    let disk = TestDisk::with_eager_compaction();
    let mut store = disk.open_store();
    let mut bucket = ModelBucket::new(0);
    for _ in 0..100 {
        bucket.save(&mut store, &[BLOB_BYTES]);
        store.sync_journal().unwrap();
    }
    let (reader, id, entries, is_done) = (store.clone(), bucket.id, bucket.entries.clone(), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for start in (0..100).cycle().take_while(|_| !is_done.load(Ordering::Relaxed)) {
                let stored_entries = reader.read_entries(&id, start..100, 1 << 20).unwrap();
                for (stored, entry) in stored_entries.iter().zip(&entries[start as usize..]) {
                    assert!(stored.entry == *entry || stored.deleted_by.is_some());
                }
            }
        });
        let result = (0..100).map(|step| step * 37 % 100).try_for_each(|sequence| {
            bucket.delete(&mut store, sequence..sequence + 1).and_then(|()| store.compact_journal())
        });
        is_done.store(true, Ordering::Relaxed);
        result.unwrap();
    });
    assert_eq!(store.get_statistics().damaged_entry_count, 0);
    bucket.verify(&store).unwrap();
}

#[test]
fn damage_to_one_copy_of_a_compacted_table_loses_nothing() {
    let disk = TestDisk::new();
    let mut store = disk.open_store();
    let bucket = fill_and_delete(&mut store, 60);
    store.compact_journal().unwrap();
    drop(store);
    let paths: Vec<_> =
        disk.list_segments().into_iter().filter(|path| path.extension().unwrap() == "compacted").collect();
    assert!(!paths.is_empty());
    for path in paths {
        // The first summary, and the first table's only page and its list of pages.
        let length = fs::metadata(&path).unwrap().len() as usize;
        [0, length - 5 * 4096, length - 4 * 4096].into_iter().for_each(|offset| flip_bit(&path, offset + 5, 0));
    }
    let store = disk.reopen_without_index(disk.open_store());
    assert!(!store.has_lost_state());
    bucket.verify(&store).unwrap();
}

#[test]
fn compaction_keeps_the_evidence_of_a_damaged_update() {
    let disk = TestDisk::new();
    let mut store = disk.open_store();
    let other = fill_buckets(&mut store, 2, 1).remove(1);
    let mut bucket = ModelBucket::new(5);
    (0..50).for_each(|_| bucket.save(&mut store, &[BLOB_BYTES]));
    store.sync_journal().unwrap();
    disk.damage_pattern(&other.checkpoints[0].signatures[0].signature.0);
    bucket.delete(&mut store, 0..50).unwrap();
    store.compact_journal().unwrap();
    assert!(count_journal_bytes(&disk) < 1 << 20);

    let store = disk.reopen_without_index(store);
    assert!(store.has_lost_state());
    bucket.verify(&store).unwrap();
}

#[test]
fn scrub_lists_each_damaged_entry_and_repair_restores_it() {
    let disk = TestDisk::new();
    let mut store = disk.open_store();
    let mut buckets = fill_buckets(&mut store, 300, 2);
    buckets[9].delete(&mut store, 0..2).unwrap();
    store.sync_journal().unwrap();
    disk.damage_pattern(&buckets[7].entries[3].blob);
    disk.damage_pattern(&buckets[9].entries[1].header.write_id.0);
    // The blob of a deleted entry is not needed.
    disk.damage_pattern(&buckets[9].entries[0].blob);
    let scrub_store = || {
        let (mut cursor, mut damaged, mut byte_count) = (ScrubCursor::default(), Vec::new(), 0);
        loop {
            let step = store.scrub_entries(&mut cursor, 30_000).unwrap();
            assert!(step.byte_count < 60_000);
            damaged.extend(step.damaged);
            byte_count += step.byte_count;
            if step.is_pass_complete {
                assert!(
                    byte_count >= store.get_statistics().journal_file_bytes * 9 / 10
                        && cursor == ScrubCursor::default()
                );
                damaged.sort_by_key(|(_, sequence)| *sequence);
                return damaged;
            }
        }
    };
    assert_eq!(scrub_store(), [(buckets[9].id, 1), (buckets[7].id, 3)]);

    let remove_blob = |entry: &Entry| Entry { blob: Default::default(), ..entry.clone() };
    assert!(!store.repair_entry(&buckets[7].id, 3, &remove_blob(&buckets[7].entries[3])).unwrap());
    assert!(store.repair_entry(&buckets[7].id, 3, &buckets[7].entries[3]).unwrap());
    assert!(store.repair_entry(&buckets[9].id, 1, &remove_blob(&buckets[9].entries[1])).unwrap());
    assert_eq!(scrub_store(), []);
    verify_buckets(&buckets, &store).unwrap();
}

#[test]
fn long_range_of_small_entries_is_read_from_a_segment_and_from_its_compacted_file() {
    let disk = TestDisk::with_eager_compaction();
    let (mut store, mut bucket) = (disk.open_store(), ModelBucket::new(0));
    bucket.save(&mut store, &[200_000; 8]);
    bucket.save(&mut store, &[9; 1500]);
    store.sync_journal().unwrap();
    bucket.verify(&store).unwrap();
    bucket.delete(&mut store, 0..8).unwrap();
    store.compact_journal().unwrap();
    assert!(store.get_statistics().journal_file_bytes < 1_600_000);
    bucket.verify(&store).unwrap();
}

#[test]
fn scrub_pass_over_small_entries_takes_the_steps_that_its_size_predicts() {
    let disk = TestDisk::new();
    let (mut store, mut bucket) = (disk.open_store(), ModelBucket::new(0));
    (0..10).for_each(|_| bucket.save(&mut store, &[100; 200]));
    store.sync_journal().unwrap();
    let (mut cursor, step_bytes) = (Default::default(), store.count_scrub_bytes() / 20);
    assert!((0..21).any(|_| store.scrub_entries(&mut cursor, step_bytes).unwrap().is_pass_complete));
}

/// Blocks the creation of each compacted file while its flag is set, and counts those files. The second field is the free space.
#[derive(Clone, Debug, Default)]
struct BlockedCompaction(Arc<(AtomicBool, AtomicUsize)>, Option<u64>);

impl Interceptor for BlockedCompaction {
    fn get_available_bytes(&self, _directory: &Path) -> io::Result<u64> {
        Ok(self.1.unwrap_or(u64::MAX))
    }

    fn wrap_segment(&self, path: &Path, file: Box<dyn FileWriter>) -> Box<dyn FileWriter> {
        if path.extension().is_some_and(|extension| extension == "temporary") {
            self.0.1.fetch_add(1, Ordering::Relaxed);
            wait_until(|| !self.0.0.load(Ordering::Relaxed));
        }
        file
    }
}

#[test]
fn footers_are_written_while_a_compaction_is_blocked() {
    let (mut disk, interceptor) = (TestDisk::without_flushes(), BlockedCompaction::default());
    let (is_blocked, file_count) = &*interceptor.0;
    is_blocked.store(true, Ordering::Relaxed);
    disk.config.platform = intercept_platform(interceptor.clone());
    let (mut store, mut bucket) = (disk.open_store(), ModelBucket::new(0));
    bucket.save(&mut store, &[500_000; 4]);
    bucket.delete(&mut store, 0..4).unwrap();
    wait_until(|| file_count.load(Ordering::Relaxed) > 0);
    store.write_footers().unwrap();
    assert!(store.get_failure().is_none() && store.get_repair_progress().unprotected_bytes < 100_000);
    is_blocked.store(false, Ordering::Relaxed);
    store.compact_journal().unwrap();
    bucket.verify(&store).unwrap();
}

#[test]
fn compaction_on_a_full_disk_claims_the_space_of_its_output() {
    // In the second case, only the output takes the disk below `min_free_bytes`.
    [7_000_000, 8_500_000].into_iter().for_each(check_claimed_space);
}

fn check_claimed_space(available_bytes: u64) {
    let (mut disk, interceptor) =
        (TestDisk::without_flushes(), BlockedCompaction(Arc::default(), Some(available_bytes)));
    let (is_blocked, file_count) = &*interceptor.0;
    (disk.config.platform, disk.config.min_free_bytes) = (intercept_platform(interceptor.clone()), 8_000_000);
    let (mut store, mut bucket) = (disk.open_store(), ModelBucket::new(0));
    bucket.save(&mut store, &[500_000; 8]);
    store.sync_journal().unwrap();
    store.compact_journal().unwrap();
    let previous_count = file_count.load(Ordering::Relaxed);
    is_blocked.store(true, Ordering::Relaxed);
    bucket.delete(&mut store, 0..4).unwrap();
    wait_until(|| file_count.load(Ordering::Relaxed) > previous_count);
    // The reserve is 4 MB, and the output has 2 MB.
    wait_until(|| store.has_room(available_bytes - 6_500_000));
    let has_room = store.has_room(available_bytes - 5_000_000);
    is_blocked.store(false, Ordering::Relaxed);
    assert!(!has_room);
    store.compact_journal().unwrap();
    wait_until(|| store.has_room(available_bytes - 5_000_000));
}
