//! Reads by a thread that must not wait for the disk.

use bucketlog_store::platform::read_from_memory;

use crate::disk::{TestDisk, wait_until};
use crate::model::{ModelBucket, fill_buckets, verify_buckets};

#[test]
fn read_of_unsynced_entries_needs_no_disk() {
    let disk = TestDisk::without_flushes();
    let (mut store, mut bucket) = (disk.open_store(), ModelBucket::new(0));
    disk.lock_faults().is_sync_blocked = true;
    bucket.save(&mut store, &[100, 5000]);
    let result = read_from_memory(|| bucket.verify(&store));
    disk.lock_faults().is_sync_blocked = false;
    result.unwrap().unwrap();
}

#[test]
fn miss_discards_the_result_and_is_not_taken_for_damage() {
    let mut disk = TestDisk::new();
    disk.config.cache_bytes = 0;
    let mut store = disk.open_store();
    let buckets = fill_buckets(&mut store, 6, 16);
    wait_until(|| store.get_statistics().index_bytes > 0);
    store.close();
    let store = disk.open_store();
    let results = Vec::from_iter(buckets.iter().map(|bucket| read_from_memory(|| bucket.verify(&store).is_ok())));
    assert!(results.contains(&None) && !results.contains(&Some(false)), "{results:?}");
    assert!(store.get_failure().is_none());
    assert_eq!(store.get_statistics().damaged_entry_count, 0);
    verify_buckets(&buckets, &store).unwrap();
}
