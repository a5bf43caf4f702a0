//! Disks that run out of space.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::{NetworkId, PublicKey};
use bucketlog_protocol::Storage;
use bucketlog_store::platform::SimulatedPlatform;
use bucketlog_store::{Store, StoreConfig};

use crate::disk::{TestDisk, wait_until};
use crate::model::ModelBucket;
use crate::read_faults::WriteFault;

#[test]
fn idle_store_notices_that_its_disk_has_filled() {
    let disk = TestDisk::new();
    let store = disk.open_store();
    // The last batch is the empty one. Its own check of the free space may still be to come.
    wait_until(|| store.get_statistics().unsynced_bytes == 0 && store.get_statistics().sync_count >= 2);
    for _ in 0..2 {
        disk.lock_faults().available_bytes = Some(0);
        wait_until(|| !store.has_capacity());
        disk.lock_faults().available_bytes = None;
        wait_until(|| store.has_capacity());
    }
}

#[test]
fn full_disk_frees_a_deleted_blob_in_the_last_segment() {
    let mut disk = TestDisk::new();
    (disk.config.segment_bytes, disk.config.min_deleted_bytes) = (1 << 30, 100_000);
    let (mut store, mut bucket) = (disk.open_store(), ModelBucket::new(0));
    bucket.save(&mut store, &[200_000; 10]);
    disk.lock_faults().available_bytes = Some(disk.config.min_free_bytes / 3);
    wait_until(|| !store.has_capacity());
    bucket.delete(&mut store, 9..10).unwrap();
    wait_until(|| store.get_statistics().compacted_bytes > 0);
    assert!(!disk.contains_pattern(&bucket.entries[9].blob[..32]));
    bucket.verify(&store).unwrap();
}

#[test]
fn full_disk_frees_deleted_blobs_below_a_fifth_of_the_journal() {
    let mut disk = TestDisk::new();
    (disk.config.segment_bytes, disk.config.min_deleted_bytes) = (1 << 20, 100_000);
    let (mut store, mut bucket) = (disk.open_store(), ModelBucket::new(0));
    for _ in 0..30 {
        bucket.save(&mut store, &[200_000]);
        store.sync_journal().unwrap();
    }
    bucket.delete(&mut store, 3..4).unwrap();
    store.compact_journal().unwrap();
    assert_eq!(store.get_statistics().compacted_bytes, 0);
    // The segment's remaining records would not fit.
    disk.lock_faults().available_bytes = Some(500_000);
    store.compact_journal().unwrap();
    assert_eq!(store.get_statistics().compacted_bytes, 0);
    disk.lock_faults().available_bytes = Some(disk.config.min_free_bytes - 1);
    wait_until(|| store.get_statistics().compacted_bytes > 0);
    assert!(!disk.contains_pattern(&bucket.entries[3].blob[..32]));
    bucket.verify(&store).unwrap();
}

#[test]
fn unsynced_records_count_against_the_rewrite_reserve() {
    let mut disk = TestDisk::new();
    disk.config.min_free_bytes = 16 << 20;
    let (mut store, mut bucket) = (disk.open_store(), ModelBucket::new(0));
    disk.lock_faults().available_bytes = Some(7 << 20);
    wait_until(|| !store.has_deletion_room(7 << 20));
    assert!(store.has_rewrite_reserve());
    disk.lock_faults().is_sync_blocked = true;
    bucket.save(&mut store, &[600_000; 2]);
    let has_reserves = (store.has_rewrite_reserve(), store.has_deletion_reserve());
    disk.lock_faults().is_sync_blocked = false;
    assert_eq!(has_reserves, (false, true));
}

#[test]
fn disk_that_deletions_have_filled_frees_the_deleted_blobs_of_each_segment() {
    let mut disk = TestDisk::new();
    (disk.config.segment_bytes, disk.config.min_free_bytes) = (1 << 30, 16 << 20);
    let (mut store, mut bucket) = (disk.open_store(), ModelBucket::new(0));
    for _ in 0..16 {
        bucket.save(&mut store, &[600_000]);
        store.sync_journal().unwrap();
    }
    disk.lock_faults().available_bytes = Some(disk.config.min_free_bytes / 4);
    for start in [0, 6] {
        bucket.delete(&mut store, start..start + 2).unwrap();
    }
    store.sync_journal().unwrap();
    store.compact_journal().unwrap();
    for index in [0, 1, 6, 7] {
        assert!(!disk.contains_pattern(&bucket.entries[index].blob[..32]), "blob {index} still takes space");
    }
    bucket.verify(&store).unwrap();
}

/// An expected failure. See `journal/bugs/rewrite-and-compaction-overrun-reserve.md`.
#[test]
#[should_panic(expected = "the deleted blob still takes space")]
fn full_disk_frees_a_deleted_blob_of_a_segment_that_exceeds_its_free_space() {
    let mut disk = TestDisk::new();
    (disk.config.segment_bytes, disk.config.min_deleted_bytes) = (1 << 30, 100_000);
    let (mut store, mut bucket) = (disk.open_store(), ModelBucket::new(0));
    bucket.save(&mut store, &[200_000; 10]);
    disk.lock_faults().available_bytes = Some(1_000_000);
    bucket.delete(&mut store, 0..1).unwrap();
    store.sync_journal().unwrap();
    store.compact_journal().unwrap();
    assert!(!disk.contains_pattern(&bucket.entries[0].blob[..32]), "the deleted blob still takes space");
}

fn count_files(path: &Path) -> usize {
    fs::read_dir(path).unwrap().count()
}

fn save_until(store: &mut Store, bucket: &mut ModelBucket, mut is_done: impl FnMut() -> bool) {
    wait_until(|| {
        bucket.save(store, &[10; 20]);
        store.sync_journal().unwrap();
        is_done()
    });
}

#[test]
fn index_merge_waits_until_its_output_fits() {
    let mut disk = TestDisk::new();
    disk.config.memtable_bytes = 4 << 10;
    let (mut store, mut bucket) = (disk.open_store(), ModelBucket::new(0));
    disk.lock_faults().available_bytes = Some(disk.config.min_free_bytes / 2 + 1000);
    // The 16th flush would start a merge, and the 49th stops writes.
    let tables_path = disk.get_path("index/tables");
    save_until(&mut store, &mut bucket, || count_files(&tables_path) > 50);
    disk.lock_faults().available_bytes = None;
    wait_until(|| store.get_statistics().index_run_count < 16 && store.has_capacity());
    bucket.verify(&store).unwrap();
}

#[test]
fn flush_that_finds_the_disk_full_leaves_no_table() {
    let disk = TestDisk::new();
    let (mut store, mut bucket) = (disk.open_store(), ModelBucket::new(0));
    let tables_path = disk.get_path("index/tables");
    let fault = WriteFault::new(&tables_path);
    save_until(&mut store, &mut bucket, || fault.count_failures() > 0);
    drop(fault);
    wait_until(|| store.get_statistics().index_bytes > 0);
    assert!(!tables_path.join("0").exists());
    bucket.verify(&store).unwrap();
    store.close();
    bucket.verify(&disk.open_store()).unwrap();
}

#[test]
fn clean_restart_keeps_an_index_of_over_255_runs() {
    let mut disk = TestDisk::new();
    (disk.config.memtable_bytes, disk.config.replay_bytes) = (1 << 20, 1000);
    let (mut store, mut bucket) = (disk.open_store(), ModelBucket::new(0));
    // No merge fits.
    disk.lock_faults().available_bytes = Some(disk.config.min_free_bytes / 2);
    let tables_path = disk.get_path("index/tables");
    wait_until(|| {
        bucket.save(&mut store, &[10]);
        count_files(&tables_path) > 260
    });
    store.close();
    fs::write(disk.get_path("index/witness"), b"").unwrap();
    bucket.verify(&disk.open_store()).unwrap();
    assert!(disk.get_path("index/witness").exists(), "the index was rebuilt");
}

#[test]
fn zeros_precede_small_batches_but_not_the_medium_ones_of_a_paced_provider() {
    for (record_bytes, gap_ms, has_zeros) in
        [(1000, 10, true), (24_000, 1, true), (24_000, 10, false), (40_000, 1, false)]
    {
        let platform = SimulatedPlatform::new(0, &["disk"]);
        let (network, provider) = (NetworkId([1; 32]), PublicKey([2; 32]));
        let config = StoreConfig::new("/disk/data", network, provider);
        let store = Store::open(StoreConfig { platform: Arc::new(platform.clone()), ..config }).unwrap();
        for _ in 0..400 {
            store.write_metadata(&[("key", Some(&vec![1; record_bytes]))]).unwrap();
            store.sync_journal().unwrap();
            platform.advance_time(Duration::from_millis(gap_ms));
        }
        let ratio = platform.get_counts("disk").written_bytes as f64 / store.get_statistics().journal_bytes as f64;
        // Without a sync thread, each sync also rewrites a block of parity.
        let expected_ratios = if has_zeros { 1.9..f64::MAX } else { 1.0..1.3 };
        assert!(expected_ratios.contains(&ratio), "{record_bytes} bytes every {gap_ms} ms are written {ratio} times");
    }
}
