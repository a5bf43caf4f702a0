//! Flipped bits, missing files and old copies.

use std::fs;

use bucketlog_proof::BatchPosition;
use bucketlog_protocol::{LogReader, Storage, StorageError};
use bucketlog_store::{Loss, Store};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::disk::{TestDisk, flip_bit, flip_two_bits, remove_parity, wait_until};
use crate::model::{ModelBucket, fill_buckets, verify_buckets};

/// Returns a closed disk with several segments, a flushed index and an unflushed tail.
fn build_disk() -> (TestDisk, Vec<ModelBucket>) {
    let mut disk = TestDisk::new();
    let mut store = disk.open_store();
    let mut buckets = fill_buckets(&mut store, 6, 16);
    wait_until(|| store.get_statistics().index_bytes > 0);
    store.close();
    disk.config.memtable_bytes = 1 << 30;
    let mut store = disk.open_store();
    buckets.iter_mut().for_each(|bucket| bucket.save(&mut store, &[300]));
    buckets[0].vote(&mut store, &[2000]).unwrap();
    (disk, buckets)
}

/// Acts as the provider does: reopens a failed store, repairs entries, and accepts an older state only if the store
/// reports lost state. Returns whether it did. Any wrong answer panics.
fn recover_buckets(disk: &TestDisk, expected_buckets: &[ModelBucket]) -> bool {
    let mut store = disk.open_store();
    let verify_store = |store: &Store| {
        let mut buckets = expected_buckets.to_vec();
        let is_lost = |id| !matches!(store.get_loss(), Loss::Buckets(lost) if !lost.contains(&id));
        for bucket in buckets.iter_mut().filter(|bucket| is_lost(bucket.id)) {
            bucket.roll_back(store.load_bucket(&bucket.id)?);
        }
        verify_buckets(&buckets, store).map(|()| buckets)
    };
    let mut reopen_count = 0;
    let mut buckets = loop {
        match verify_store(&store) {
            Ok(buckets) => break buckets,
            Err(StorageError::DamagedEntry { bucket, sequence }) => {
                let entries = &expected_buckets.iter().find(|model| model.id == bucket).unwrap().entries;
                assert!(store.repair_entry(&bucket, sequence, &entries[sequence as usize]).unwrap());
            }
            Err(error) => {
                assert!(matches!(error, StorageError::Damaged(_)) && store.get_failure().is_some(), "{error}");
                assert_eq!(reopen_count, 0, "one restart must be enough: {error}");
                reopen_count += 1;
                store.close();
                store = disk.open_store();
            }
        }
    };
    let has_lost_state = store.has_lost_state();
    store.acknowledge_lost_state().unwrap();
    buckets.iter_mut().for_each(|bucket| bucket.save(&mut store, &[50]));
    store.close();
    let store = disk.open_store();
    assert!(!store.has_lost_state());
    verify_buckets(&buckets, &store).unwrap();
    has_lost_state
}

/// Flips one random bit at a time in each file below `name`. Returns how often state was lost.
fn flip_bits_in_files(name: &str, trial_count: usize) -> usize {
    damage_files(name, trial_count, flip_bit)
}

fn damage_files(name: &str, trial_count: usize, damage_byte: fn(&std::path::Path, usize, u8)) -> usize {
    let (disk, buckets) = build_disk();
    let (backup, paths) = (disk.back_up(""), disk.list_files(name));
    let mut random = StdRng::seed_from_u64(1);
    let run_trial = |path: &&std::path::PathBuf| {
        backup.restore();
        let offset = random.random_range(0..fs::metadata(path).unwrap().len()) as usize;
        println!("flipping a bit at {offset} of {path:?}");
        damage_byte(path, offset, random.random_range(0..8));
        recover_buckets(&disk, &buckets)
    };
    let factor = std::env::var("STORE_TEST_SEEDS").map_or(1, |count| count.parse::<usize>().unwrap().div_ceil(16));
    paths.iter().cycle().take(trial_count * factor).filter(run_trial).count()
}

#[test]
fn flipped_bits_in_segments_never_give_a_wrong_answer() {
    println!("{} trials lost state", flip_bits_in_files("journal", 60));
}

#[test]
fn pairs_of_flipped_bits_in_segments_never_give_a_wrong_answer() {
    println!("{} trials lost state", damage_files("journal", 60, flip_two_bits));
}

#[test]
fn flipped_bits_in_index_files_lose_nothing() {
    assert_eq!(flip_bits_in_files("index", 60), 0);
}

#[test]
fn damaged_index_page_is_repaired_without_a_restart_or_a_rebuild() {
    let (mut disk, mut buckets) = build_disk();
    disk.config.cache_bytes = 0;
    let mut store = disk.open_store();
    let get_repaired_count = |store: &Store| store.get_statistics().repaired_index_page_count;
    let mut read_repair_count = 0;
    for page_index in 0..6 {
        let previous_count = get_repaired_count(&store);
        for path in disk.list_files("index/tables") {
            let length = fs::metadata(&path).unwrap().len() as usize;
            flip_bit(&path, (page_index * 4096 + 100) % length, 3);
        }
        verify_buckets(&buckets, &store).unwrap();
        buckets[1].save(&mut store, &[10]);
        read_repair_count += get_repaired_count(&store) - previous_count;
        assert!(store.scrub_entries(&mut Default::default(), u64::MAX).unwrap().is_pass_complete);
        assert!(get_repaired_count(&store) > previous_count && store.get_failure().is_none());
    }
    assert!(read_repair_count > 0);
    store.close();
    // The end of a table is read at startup.
    for path in disk.list_files("index/tables") {
        flip_bit(&path, fs::metadata(&path).unwrap().len() as usize - 20, 3);
    }
    let store = disk.open_store();
    assert!(store.get_statistics().repaired_index_page_count > 0, "the index was rebuilt");
    verify_buckets(&buckets, &store).unwrap();
}

#[test]
fn flipped_bits_in_the_identity_file_lose_nothing() {
    assert_eq!(flip_bits_in_files("identity", 4), 0);
}

#[test]
fn any_missing_or_truncated_file_never_gives_a_wrong_answer() {
    let (disk, buckets) = build_disk();
    let (backup, last_segment) = (disk.back_up(""), disk.list_files("journal").pop().unwrap());
    // Only `covers_position` can reveal that the end of the journal is missing.
    for path in disk.list_files("").into_iter().filter(|path| *path != last_segment) {
        for is_removed in [true, false] {
            println!("{path:?}, is_removed {is_removed}");
            backup.restore();
            let bytes = fs::read(&path).unwrap();
            if is_removed { fs::remove_file(&path) } else { fs::write(&path, &bytes[..bytes.len() / 2]) }.unwrap();
            let has_lost_state = recover_buckets(&disk, &buckets);
            assert!(!has_lost_state || path.starts_with(disk.get_path("journal")));
        }
    }
}

#[test]
fn damaged_record_is_not_taken_for_the_end_of_the_journal() {
    let disk = TestDisk::without_flushes();
    let mut store = disk.open_store();
    let mut buckets = fill_buckets(&mut store, 3, 2);
    let (earlier_state, update_start) = {
        buckets[1].vote(&mut store, &[10]).unwrap();
        (buckets[1].state.clone(), buckets[1].sequence as usize)
    };
    buckets[1].commit(&mut store).unwrap();
    buckets.iter_mut().for_each(|bucket| bucket.save(&mut store, &[20]));
    store.close();
    buckets[1].roll_back(Some(earlier_state));
    let backup = disk.back_up("");
    // A bit of the body, and a second one in each field of the header or in the body.
    for offset in [0, 3, 5, 10, 100] {
        backup.restore();
        flip_bit(&disk.list_files("journal")[0], update_start + 99, 4);
        flip_bit(&disk.list_files("journal")[0], update_start + offset, 4);
        for _ in 0..2 {
            let store = disk.open_store();
            assert!(store.has_lost_state(), "the flag stays until it is acknowledged");
            verify_buckets(&buckets, &store).unwrap();
        }
        disk.open_store().acknowledge_lost_state().unwrap();
        fs::remove_dir_all(disk.get_path("index")).unwrap();
        assert!(!disk.open_store().has_lost_state(), "an acknowledged loss is not reported again");
    }
}

#[test]
fn damage_to_the_body_of_an_update_loses_only_its_bucket() {
    let disk = TestDisk::without_flushes();
    let mut store = disk.open_store();
    let mut buckets = fill_buckets(&mut store, 3, 1);
    let mut write_update = |bucket: &mut ModelBucket| {
        let start = store.write_metadata(&[]).unwrap();
        bucket.set_incarnation(&mut store, 1).unwrap();
        (bucket.id, start as usize + 16..bucket.sequence as usize)
    };
    // The second update creates its bucket.
    let updates = [write_update(&mut buckets[0]), write_update(&mut ModelBucket::new(9))];
    store.close();
    let backup = disk.back_up("");
    for (bucket, offsets) in updates {
        for offset in offsets.step_by(7).take(20) {
            backup.restore();
            flip_two_bits(&disk.list_files("journal")[0], offset, (offset % 8) as u8);
            let store = disk.open_store();
            let Loss::Buckets(lost) = store.get_loss() else { panic!("offset {offset} is not attributed") };
            assert!(lost.contains(&bucket) && buckets[1..].iter().all(|other| !lost.contains(&other.id)));
            verify_buckets(&buckets, &store).unwrap();
        }
    }
}

#[test]
fn zeros_from_any_byte_of_an_update_on_never_leave_its_bucket_unreported() {
    let disk = TestDisk::without_flushes();
    let mut store = disk.open_store();
    let mut bucket = fill_buckets(&mut store, 1, 1).remove(0);
    let body_start = store.write_metadata(&[]).unwrap() as usize + 16;
    bucket.commit(&mut store).unwrap();
    store.close();
    let backup = disk.back_up("");
    for intact_count in 0..32 {
        backup.restore();
        let path = &disk.list_files("journal")[0];
        let mut bytes = fs::read(path).unwrap();
        bytes[body_start + intact_count..body_start + 400].fill(0);
        remove_parity(path);
        fs::write(path, bytes).unwrap();
        let loss = disk.open_store().get_loss();
        assert!(!matches!(&loss, Loss::Buckets(lost) if !lost.contains(&bucket.id)), "{intact_count}: {loss:?}");
    }
}

#[test]
fn flipped_bit_in_a_boot_record_metadata_or_an_update_loses_nothing() {
    let disk = TestDisk::without_flushes();
    let mut store = disk.open_store();
    let buckets = fill_buckets(&mut store, 1, 1);
    let end = store.write_metadata(&[("cursor", Some(b"value"))]).unwrap() as usize;
    let position = BatchPosition { incarnation: 1, boot_id: store.boot_id(), journal_sequence: end as u64 };
    store.close();
    let backup = disk.back_up("");
    // The journal starts with the identity and the boot record, and ends with an update and the metadata.
    for offset in (100..200).chain(end - 150..end).step_by(7) {
        backup.restore();
        flip_bit(&disk.list_files("journal")[0], offset, (offset % 8) as u8);
        let store = disk.open_store();
        assert!(!store.has_lost_state() && store.covers_position(&position), "offset {offset}");
        assert_eq!(store.get_metadata("cursor").unwrap(), b"value");
        verify_buckets(&buckets, &store).unwrap();
    }
}

#[test]
fn flipped_bit_in_a_latest_checkpoint_or_an_anchor_is_corrected_while_serving() {
    let disk = TestDisk::without_flushes();
    let mut store = disk.open_store();
    let bucket = fill_buckets(&mut store, 1, 1).remove(0);
    let anchor = store.seal_anchor().unwrap().unwrap();
    store.close();
    let store = disk.open_store();
    disk.flip_bit_in_pattern(&bucket.checkpoints[0].signatures[0].signature.0);
    disk.flip_bit_in_pattern(&anchor.root.0);
    let stored = store.get_latest_checkpoint(&bucket.id).unwrap().unwrap();
    assert_eq!(stored.signed, bucket.checkpoints[0]);
    assert_eq!(store.prove_anchor(&stored).unwrap().unwrap().root, anchor.root);
    assert!(store.get_failure().is_none());
}

#[test]
fn damaged_metadata_in_the_last_batch_before_a_power_loss_is_lost_state() {
    let disk = TestDisk::without_flushes();
    let mut store = disk.open_store();
    store.write_metadata(&[("cursor", Some(b"older value"))]).unwrap();
    store.write_metadata(&[("cursor", Some(b"newer value"))]).unwrap();
    store.write_metadata(&[("other", Some(b"later record"))]).unwrap();
    store.sync_journal().unwrap();
    disk.cut_power(&store);
    disk.damage_pattern(b"newer value");
    store = disk.open_store();
    assert_eq!(store.get_loss(), Loss::Unknown);
    assert_eq!(store.get_metadata("cursor").unwrap(), b"older value");
    assert_eq!(store.get_metadata("other").unwrap(), b"later record");
}

#[test]
fn zeroed_sector_in_the_last_batch_before_a_close_is_lost_state() {
    let disk = TestDisk::without_flushes();
    let store = disk.open_store();
    let end = store.write_metadata(&[("key", Some(&[1; 2000]))]).unwrap() as usize;
    store.close();
    let path = &disk.list_files("journal")[0];
    let mut bytes = fs::read(path).unwrap();
    bytes[end - 1500..end].fill(0);
    remove_parity(path);
    fs::write(path, bytes).unwrap();
    assert!(disk.open_store().has_lost_state());
}

#[test]
fn damaged_entry_is_reported_and_repaired() {
    let (disk, buckets) = build_disk();
    let bucket = &buckets[2];
    for sequence in [3, 32] {
        let entry = &bucket.entries[sequence as usize];
        disk.damage_pattern(&entry.blob);
        let store = disk.open_store();
        assert_eq!(store.read_entries(&bucket.id, 0..33, usize::MAX).unwrap().len() as u64, sequence);
        let error = store.read_entries(&bucket.id, sequence..33, usize::MAX).unwrap_err();
        assert!(matches!(error, StorageError::DamagedEntry { sequence: actual, .. } if actual == sequence));
        let mut forged_entry = entry.clone();
        forged_entry.blob = vec![0; entry.blob.len()].into();
        assert!(!store.repair_entry(&bucket.id, sequence, &forged_entry).unwrap());
        assert!(!store.repair_entry(&bucket.id, sequence, &bucket.entries[0]).unwrap());
        assert!(store.repair_entry(&bucket.id, sequence, entry).unwrap());
        bucket.verify(&store).unwrap();
    }
    fs::remove_dir_all(disk.get_path("index")).unwrap();
    assert!(!recover_buckets(&disk, &buckets));
}

#[test]
fn damaged_staged_entry_drops_the_vote_as_lost_state() {
    let (disk, buckets) = build_disk();
    disk.damage_pattern(&buckets[0].staged.as_ref().unwrap().1[0].entry.blob);
    let store = disk.open_store();
    assert_eq!(store.get_loss(), Loss::Buckets([buckets[0].id].into()));
    assert_eq!(store.list_pending_buckets(), []);
    assert_eq!(store.load_bucket(&buckets[0].id).unwrap().unwrap().end, buckets[0].state.end);
}

#[test]
fn damaged_checkpoint_found_at_run_time_is_resolved_by_reopening() {
    let disk = TestDisk::new();
    let mut store = disk.open_store();
    let mut buckets = fill_buckets(&mut store, 2, 40);
    disk.damage_pattern(&buckets[0].checkpoints[39].signatures[0].signature.0);
    assert!(matches!(store.get_checkpoint(&buckets[0].id), Err(StorageError::Damaged(_))));
    assert!(buckets[1].vote(&mut store, &[1]).is_err());
    store.close();
    let store = disk.open_store();
    assert!(store.has_lost_state());
    assert_eq!(store.get_checkpoint(&buckets[0].id).unwrap().as_ref(), Some(&buckets[0].checkpoints[38]));
    buckets[1].verify(&store).unwrap();
}

#[test]
fn old_or_empty_disk_does_not_cover_later_positions() {
    let get_position = |store: &Store| {
        store.sync_journal().unwrap();
        BatchPosition { incarnation: 1, boot_id: store.boot_id(), journal_sequence: store.get_durable_sequence() }
    };
    let disk = TestDisk::without_flushes();
    let mut store = disk.open_store();
    let mut bucket = fill_buckets(&mut store, 1, 2).remove(0);
    let (early_position, backup) = (get_position(&store), disk.back_up(""));
    // More than the one empty batch that the store may have written during the backup.
    bucket.save(&mut store, &[10_000]);
    let late_position = get_position(&store);
    assert!(store.covers_position(&late_position));
    assert!(!store.covers_position(&BatchPosition { journal_sequence: u64::MAX, ..late_position }));
    store.close();
    let next_boot_position = get_position(&disk.open_store());

    backup.restore();
    // The restored journal grows past the lost positions, which must not make them covered.
    for _ in 0..2 {
        let mut store = disk.open_store();
        ModelBucket::new(store.boot_id()).save(&mut store, &[100_000]);
        store.sync_journal().unwrap();
        assert!(store.covers_position(&early_position));
        assert!(!store.covers_position(&late_position) && !store.covers_position(&next_boot_position));
    }
    assert!(!TestDisk::new().open_store().covers_position(&early_position));
}

#[test]
fn old_journal_under_a_newer_index_is_lost_state() {
    let disk = TestDisk::new();
    let buckets = fill_buckets(&mut disk.open_store(), 2, 1);
    let backup = disk.back_up("journal");
    let mut store = disk.open_store();
    buckets[0].clone().save(&mut store, &[10; 500]);
    wait_until(|| store.get_statistics().index_bytes > 0);
    store.close();
    backup.restore();
    let store = disk.open_store();
    assert!(store.has_lost_state());
    verify_buckets(&buckets, &store).unwrap();
}

/// Takes minutes on a disk. Run it with `TMPDIR=/dev/shm` after changing the format of the index.
#[test]
#[ignore = "slow"]
fn flipped_bit_in_any_byte_of_the_index_loses_nothing() {
    let mut disk = TestDisk::new();
    disk.config.memtable_bytes = 1 << 30;
    let buckets = fill_buckets(&mut disk.open_store(), 2, 2);
    disk.config.memtable_bytes = 1;
    let store = disk.open_store();
    wait_until(|| store.get_statistics().index_bytes > 0);
    store.close();
    disk.config.memtable_bytes = 1 << 30;
    let backup = disk.back_up("");
    let files: Vec<_> =
        disk.list_files("index").into_iter().map(|path| (fs::read(&path).unwrap().len(), path)).collect();
    for (length, path) in files {
        for offset in 0..length {
            backup.restore();
            eprintln!("flipping a bit at {offset} of {path:?}");
            flip_bit(&path, offset, (offset % 8) as u8);
            assert!(!recover_buckets(&disk, &buckets));
        }
    }
}

#[test]
fn flipped_bit_in_the_last_commit_record_before_a_power_loss_is_no_rollback() {
    let disk = TestDisk::without_flushes();
    let store = disk.open_store();
    let commit_start = store.write_metadata(&[("key", Some(b"value"))]).unwrap() as usize;
    store.sync_journal().unwrap();
    let commit_end = commit_start.next_multiple_of(4096);
    let position = BatchPosition { incarnation: 1, boot_id: store.boot_id(), journal_sequence: commit_end as u64 };
    store.close();
    // Zeros take the place of the empty batch that follows the last one.
    let path = &disk.list_files("journal")[0];
    let mut bytes = fs::read(path).unwrap();
    bytes[commit_end..].fill(0);
    remove_parity(path);
    fs::write(path, bytes).unwrap();
    let backup = disk.back_up("");
    for offset in (commit_start..commit_start + 25).chain([commit_end - 1000, commit_end - 1]) {
        backup.restore();
        flip_bit(path, offset, (offset % 8) as u8);
        let store = disk.open_store();
        assert!(store.covers_position(&position) && !store.has_lost_state(), "offset {}", offset - commit_start);
        assert!(!disk.reopen_without_index(store).has_lost_state());
    }
}

#[test]
fn start_reports_a_missing_segment_that_precedes_the_last_flush_once() {
    let (mut disk, mut bucket) = (TestDisk::without_flushes(), ModelBucket::new(0));
    (0..3).for_each(|_| bucket.save(&mut disk.open_store(), &[100; 20]));
    disk.config.memtable_bytes = 1024;
    let store = disk.open_store();
    wait_until(|| store.get_statistics().index_bytes > 0);
    store.close();
    disk.config.memtable_bytes = 1 << 30;
    let backup = disk.back_up("");
    for path in &disk.list_files("journal")[..2] {
        backup.restore();
        fs::remove_file(path).unwrap();
        let store = disk.open_store();
        assert!(store.has_lost_state(), "{path:?}");
        store.acknowledge_lost_state().unwrap();
        store.close();
        fs::write(disk.get_path("index/witness"), b"").unwrap();
        assert!(!disk.open_store().has_lost_state());
        assert!(disk.get_path("index/witness").exists(), "the index was rebuilt again");
    }
}
