//! What a lone survivor can give a salvage after damage anywhere in its journal.

use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use bucketlog_proof::devices::DeviceKeys;
use bucketlog_proof::{PublicKey, encode};
use bucketlog_protocol::{LogReader, StorageError};
use bucketlog_store::platform::{Platform, SimulatedPlatform};
use bucketlog_store::{Store, StoreConfig};

use crate::crashes::{DISK_NAMES, build_config};
use crate::disk::TestDisk;
use crate::model::ModelBucket;

const ENTRY_COUNT: u64 = 12;

fn open_read_only(platform: &SimulatedPlatform) -> Store {
    let config =
        StoreConfig { segment_bytes: 1 << 30, memtable_bytes: 1 << 30, zero_fill_bytes: 0, ..build_config(platform) };
    Store::open_read_only(config).unwrap()
}

/// Saves rounds of one entry as a primary does, kills the process and deletes the parity. Returns the only segment and
/// its length.
fn fill_journal(is_commit_synced: bool) -> (SimulatedPlatform, ModelBucket, PathBuf, usize) {
    let (platform, mut bucket) = (SimulatedPlatform::new(0, &DISK_NAMES), ModelBucket::new(0));
    let mut store = open_read_only(&platform);
    store.activate(false).unwrap();
    bucket.set_incarnation(&mut store, 1).unwrap();
    for _ in 0..ENTRY_COUNT {
        bucket.vote(&mut store, &[100]).unwrap();
        store.sync_journal().unwrap();
        bucket.commit(&mut store).unwrap();
        if is_commit_synced {
            store.sync_journal().unwrap();
        }
    }
    store.sync_journal().unwrap();
    platform.kill_process();
    platform.open_directory("/first/data".as_ref()).unwrap().remove_entry("journal-parity").unwrap();
    let (path, bytes) =
        platform.read_files().into_iter().find(|(path, _)| path.extension() == Some("segment".as_ref())).unwrap();
    (platform, bucket, path, bytes.len())
}

/// Returns the number of entries that a salvage reads intact. Any wrong answer panics.
fn count_salvaged_entries(platform: &SimulatedPlatform, bucket: &ModelBucket) -> u64 {
    let store = open_read_only(platform);
    let copy = store.open_for_salvage(&bucket.id, Duration::ZERO).unwrap().unwrap();
    let Some(signed) = copy.get_checkpoint(&bucket.id).unwrap() else { return 0 };
    assert!(bucket.checkpoints.contains(&signed));
    let record = bucket.state.info.record;
    assert!(store.load_bucket(&bucket.id).unwrap().is_none_or(|state| state.info.record == record));
    let is_owner = |key| store.is_bucket_owner(&bucket.id, key).unwrap();
    assert_eq!([&record.owner, &record.primaries.0[0]].map(is_owner), [Some(true), Some(false)]);
    let is_intact = |sequence: &u64| match copy.read_entries(&bucket.id, *sequence..sequence + 1, 0) {
        Err(StorageError::DamagedEntry { .. }) => false,
        result => {
            assert_eq!(result.unwrap()[0].entry, bucket.entries[*sequence as usize]);
            true
        }
    };
    (0..signed.checkpoint.size).filter(is_intact).count() as u64
}

/// Damages `length` bytes at each multiple of `step`, and lists the offsets at which a salvage misses over `max_lost_count`
/// entries, with its count.
fn list_excess_losses(
    length: usize,
    step: usize,
    damage_byte: fn(u8) -> u8,
    max_lost_count: u64,
) -> Vec<(bool, Range<usize>, u64)> {
    let mut losses = Vec::new();
    for is_commit_synced in [false, true] {
        let (platform, bucket, path, file_length) = fill_journal(is_commit_synced);
        let bytes = platform.read_files().remove(&path).unwrap();
        let offsets = (0..=file_length - length).step_by(step).map(|start| start..start + length);
        // Most of a small batch is padding.
        for offsets in offsets.filter(|offsets| bytes[offsets.clone()].iter().any(|byte| *byte != 0)) {
            let platform = platform.copy_disks(0);
            platform.corrupt_file(&path, |bytes| {
                bytes[offsets.clone()].iter_mut().for_each(|byte| *byte = damage_byte(*byte))
            });
            let count = count_salvaged_entries(&platform, &bucket);
            losses.extend((count + max_lost_count < ENTRY_COUNT).then_some((is_commit_synced, offsets, count)));
        }
    }
    losses
}

#[test]
fn eight_damaged_bytes_cost_a_salvage_at_most_one_entry() {
    assert_eq!(list_excess_losses(8, 13, |byte| !byte, 1), []);
}

#[test]
fn zeroed_sector_costs_a_salvage_at_most_one_entry() {
    for sector_bytes in [512, 4096] {
        assert_eq!(list_excess_losses(sector_bytes, sector_bytes, |_| 0, 1), []);
    }
}

#[test]
fn log_without_its_record_stays_salvageable_after_the_bucket_is_created_again() {
    let (platform, bucket, path, _) = fill_journal(true);
    // The first batch has only the boot record.
    platform.corrupt_file(&path, |bytes| bytes[4096..4608].fill(0));
    let mut store = open_read_only(&platform);
    assert_eq!(store.load_bucket(&bucket.id).unwrap(), None);
    store.activate(true).unwrap();
    ModelBucket::new(0).set_incarnation(&mut store, 2).unwrap();
    store.close();
    assert_eq!(count_salvaged_entries(&platform, &bucket), ENTRY_COUNT - 1);
}

#[test]
fn first_round_of_a_log_takes_no_more_of_the_journal_than_the_second() {
    let platform = SimulatedPlatform::new(0, &DISK_NAMES);
    let (mut store, mut bucket) = (open_read_only(&platform), ModelBucket::new(0));
    bucket.set_incarnation(&mut store, 1).unwrap();
    let [first_bytes, second_bytes] = [(); 2].map(|()| {
        let start = bucket.sequence;
        bucket.save(&mut store, &[100]);
        bucket.sequence - start
    });
    assert!(first_bytes <= second_bytes + 16, "{first_bytes} and {second_bytes} bytes");
}

#[test]
fn index_and_journal_keep_the_owners_devices() {
    let (disk, mut bucket, keys) = (TestDisk::new(), ModelBucket::new(0), [PublicKey([1; 32]), PublicKey([2; 32])]);
    let mut store = disk.open_store();
    bucket.state.info.devices = Some(
        DeviceKeys { version: 3, keys: vec![keys[0]], revoked_keys: vec![(keys[1], 3)], ..DeviceKeys::default() }
            .into(),
    );
    bucket.save(&mut store, &[100]);
    store.close();
    store = disk.open_store();
    bucket.verify(&store).unwrap();
    store = disk.reopen_without_index(store);
    bucket.verify(&store).unwrap();
    assert_eq!(keys.map(|key| store.is_bucket_owner(&bucket.id, &key).unwrap()), [Some(true), Some(false)]);
}

/// Returns a journal that has lost both the update and the entry of sequence 5, and so the hash of that entry.
fn lose_hash() -> (SimulatedPlatform, ModelBucket) {
    let (platform, bucket, path, _) = fill_journal(true);
    platform.corrupt_file(&path, |bytes| {
        for pattern in [encode(&bucket.entries[5].header), bucket.checkpoints[5].checkpoint.root.0.to_vec()] {
            let offset = bytes.windows(pattern.len()).position(|window| window == pattern).unwrap();
            bytes[offset..offset + pattern.len()].fill(0xaa);
        }
    });
    (platform, bucket)
}

#[test]
fn salvage_that_ends_before_a_lost_hash_gets_the_last_checkpoint_as_evidence() {
    let (platform, bucket) = lose_hash();
    // The second start follows an activation and a compaction.
    for _ in 0..2 {
        let store = open_read_only(&platform);
        let copy = store.open_for_salvage(&bucket.id, Duration::ZERO).unwrap().unwrap();
        assert_eq!(copy.get_checkpoint(&bucket.id).unwrap().unwrap().checkpoint.size, 5);
        assert_eq!(store.get_abandoned_checkpoint(&bucket.id).as_ref(), bucket.checkpoints.last());
        store.activate(true).unwrap();
        store.finish_tasks().unwrap();
        store.close();
    }
}

#[test]
fn read_errors_end_a_salvage_early_only_if_they_persist() {
    let (platform, bucket, path, _) = fill_journal(true);
    platform.corrupt_file(&path, |bytes| {
        let root = bucket.checkpoints[5].checkpoint.root.0;
        let offset = bytes.windows(root.len()).position(|window| window == root).unwrap();
        bytes[offset..offset + root.len()].fill(0xaa);
    });
    for (failure_count, expected_size) in [(1, ENTRY_COUNT), (2, ENTRY_COUNT), (3, 5)] {
        let store = open_read_only(&platform);
        platform.set_read_error_percent(100);
        for count in 1..=failure_count {
            assert_eq!(store.open_for_salvage(&bucket.id, Duration::ZERO).unwrap().is_some(), count == 3);
            platform.advance_time(Duration::from_secs(5));
        }
        platform.set_read_error_percent(0);
        let copy = store.open_for_salvage(&bucket.id, Duration::ZERO).unwrap().unwrap();
        assert_eq!(copy.get_checkpoint(&bucket.id).unwrap().unwrap().checkpoint.size, expected_size);
    }
}
