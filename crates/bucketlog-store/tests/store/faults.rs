//! Power loss, torn writes, failing writes and a full disk.

use std::fs;
use std::io::ErrorKind;

use bucketlog_protocol::{LogReader, Storage};

use crate::disk::{TestDisk, wait_until};
use crate::model::{ModelBucket, fill_buckets, verify_buckets};

#[test]
fn power_loss_discards_unsynced_writes_and_keeps_durable_ones() {
    let disk = TestDisk::new();
    let mut store = disk.open_store();
    let mut buckets = fill_buckets(&mut store, 5, 20);
    buckets[0].vote(&mut store, &[3000]).unwrap();
    store.sync_journal().unwrap();
    disk.lock_faults().is_sync_blocked = true;
    buckets[0].clone().commit(&mut store).unwrap();
    disk.lock_faults().remaining_sync_count = Some(0);
    disk.lock_faults().is_sync_blocked = false;
    store.close();

    let mut store = disk.open_store();
    assert!(!store.has_lost_state());
    verify_buckets(&buckets, &store).unwrap();
    buckets[0].commit(&mut store).unwrap();
    verify_buckets(&buckets, &store).unwrap();
}

#[test]
fn index_is_never_durable_ahead_of_the_journal() {
    let disk = TestDisk::new();
    let mut store = disk.open_store();
    disk.lock_faults().is_sync_blocked = true;
    let mut bucket = ModelBucket::new(0);
    // The backpressure shows that a flush has started, and that it cannot complete.
    wait_until(|| {
        bucket.save(&mut store, &[10; 20]);
        assert_eq!(store.get_statistics().index_bytes, 0);
        !store.has_capacity()
    });
    assert!(store.has_free_space());
    bucket.verify(&store).unwrap();
    disk.lock_faults().remaining_sync_count = Some(0);
    disk.lock_faults().is_sync_blocked = false;
    store.close();

    let store = disk.open_store();
    assert!(!store.has_lost_state());
    assert_eq!(store.load_bucket(&bucket.id).unwrap(), None);
}

#[test]
fn torn_tail_is_dropped_without_lost_state() {
    let disk = TestDisk::without_flushes();
    let mut store = disk.open_store();
    let buckets = fill_buckets(&mut store, 2, 3);
    let mut later_bucket = buckets[0].clone();
    later_bucket.copy(&mut store, &[5000], true).unwrap();
    store.close();
    let backup = disk.back_up("");
    let path = &disk.list_files("journal")[0];
    let bytes = fs::read(path).unwrap();
    let update_end = later_bucket.sequence as usize;
    for (length, filler) in [(update_end - 1, 0), (update_end - 300, 0xab), (update_end - 3000, 0)] {
        for filler_length in [0, 10_000] {
            backup.restore();
            fs::write(
                path,
                [&bytes[..length], &vec![filler ^ u8::from(bytes[length] == filler); filler_length]].concat(),
            )
            .unwrap();
            let mut store = disk.open_store();
            assert!(!store.has_lost_state());
            verify_buckets(&buckets, &store).unwrap();
            let mut bucket = buckets[0].clone();
            bucket.save(&mut store, &[10]);
            store.close();
            bucket.verify(&disk.open_store()).unwrap();
        }
    }
}

#[tokio::test]
async fn failed_sync_or_write_is_never_followed_by_a_durable_report() {
    for is_sync_failure in [true, false] {
        let disk = TestDisk::new();
        let mut store = disk.open_store();
        let mut bucket = fill_buckets(&mut store, 1, 1).remove(0);
        let durable_bucket = bucket.clone();
        if is_sync_failure {
            disk.lock_faults().remaining_sync_count = Some(0);
        } else {
            disk.lock_faults().write_error = Some(ErrorKind::Other);
        }
        if bucket.copy(&mut store, &[10], true).is_err() {
            // The fault hit a batch that the store wrote by itself.
            bucket.sequence = store.get_statistics().journal_bytes;
        }
        assert!(store.wait_until_durable(bucket.sequence).await.is_err());
        store.wait_for_failure().await;

        *disk.lock_faults() = Default::default();
        assert!(!store.has_capacity());
        assert!(bucket.vote(&mut store, &[10]).is_err());
        assert!(store.sync_journal().is_err());
        store.close();
        assert!(store.get_durable_sequence() < bucket.sequence);
        durable_bucket.verify(&disk.open_store()).unwrap();
    }
}

#[test]
fn full_disk_delays_durability_and_loses_nothing() {
    let disk = TestDisk::new();
    let mut store = disk.open_store();
    let mut buckets = fill_buckets(&mut store, 2, 2);
    disk.lock_faults().write_error = Some(ErrorKind::StorageFull);
    buckets[0].save(&mut store, &[100]);
    assert!(store.sync_journal().is_err());
    assert!(!store.has_capacity());
    assert!(store.get_durable_sequence() < buckets[0].sequence);
    verify_buckets(&buckets, &store).unwrap();

    disk.lock_faults().write_error = None;
    wait_until(|| store.has_capacity() && store.get_durable_sequence() >= buckets[0].sequence);
    disk.cut_power(&store);
    verify_buckets(&buckets, &disk.open_store()).unwrap();
}

#[test]
fn capacity_follows_the_free_space() {
    let disk = TestDisk::new();
    let mut store = disk.open_store();
    let mut bucket = ModelBucket::new(0);
    assert!(store.has_capacity());
    disk.lock_faults().available_bytes = Some(disk.config.min_free_bytes - 1);
    wait_until(|| {
        store.write_metadata(&[("key", None)]).unwrap();
        !store.has_capacity()
    });
    assert!(store.has_reserve() && !store.has_free_space());
    disk.lock_faults().available_bytes = Some(disk.config.min_free_bytes / 2 - 1);
    wait_until(|| {
        store.write_metadata(&[("key", None)]).unwrap();
        !store.has_reserve()
    });
    bucket.save(&mut store, &[10]);
    store.sync_journal().unwrap();
    disk.lock_faults().available_bytes = None;
    wait_until(|| store.has_capacity());
}

#[test]
fn capacity_follows_the_unsynced_backlog() {
    let mut disk = TestDisk::without_flushes();
    disk.config.max_unsynced_bytes = 100_000;
    let mut store = disk.open_store();
    disk.lock_faults().is_sync_blocked = true;
    ModelBucket::new(0).save(&mut store, &[100_000]);
    assert!(!store.has_capacity());
    disk.lock_faults().is_sync_blocked = false;
    // No sync is requested.
    wait_until(|| store.has_capacity());
}

#[test]
fn copy_pauses_before_the_memtable_refuses_writes() {
    let mut disk = TestDisk::new();
    disk.config.memtable_bytes = 64 << 10;
    let (mut store, mut bucket) = (disk.open_store(), ModelBucket::new(0));
    // A flush waits for the journal's sync.
    disk.lock_faults().is_sync_blocked = true;
    while store.has_copy_capacity() {
        bucket.save(&mut store, &[10; 20]);
    }
    let has_capacity = store.has_capacity();
    disk.lock_faults().is_sync_blocked = false;
    assert!(has_capacity);
    wait_until(|| store.has_copy_capacity());
}
