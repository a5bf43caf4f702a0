//! The index's merges and I/O, on a simulated disk.

use bucketlog_protocol::{LogReader, Storage};
use bucketlog_store::platform::SimulatedPlatform;
use bucketlog_store::{BackgroundTask, Store, StoreConfig};

use crate::crashes::{DISK_NAMES, build_config};
use crate::model::{ModelBucket, verify_buckets};

/// Flushes after each round. The journal goes to the second disk, so the first one counts the index's I/O.
fn build_flushing_config(platform: &SimulatedPlatform) -> StoreConfig {
    platform.set_free_bytes("first", 1 << 39);
    StoreConfig {
        segment_bytes: 1 << 30,
        min_free_bytes: 0,
        memtable_bytes: 1 << 20,
        replay_bytes: 1,
        ..build_config(platform)
    }
}

fn merge_runs(store: &Store) {
    let tasks = [BackgroundTask::MergeFirstTier, BackgroundTask::MergeLaterTiers];
    while tasks.into_iter().any(|task| store.run_task(task).unwrap()) {}
}

fn save_and_flush(store: &mut Store, bucket: &mut ModelBucket, entry_count: usize) {
    bucket.copy(store, &vec![0; entry_count], true).unwrap();
    assert!(store.run_task(BackgroundTask::FlushIndex).unwrap());
}

#[test]
fn tier_that_does_not_fit_waits_and_then_stops_new_entries() {
    let platform = SimulatedPlatform::new(0, &DISK_NAMES);
    let (mut store, mut buckets) = (Store::open(build_flushing_config(&platform)).unwrap(), Vec::new());
    let mut add_second_tier_run = |store: &mut Store, free_bytes: u64| {
        platform.set_free_bytes("first", 1 << 30);
        let (previous_bytes, mut bucket) = (store.get_statistics().index_bytes, ModelBucket::new(buckets.len() as u32));
        (0..16).for_each(|_| save_and_flush(store, &mut bucket, 20));
        assert!(
            store.get_statistics().index_bytes > previous_bytes
                && store.run_task(BackgroundTask::MergeFirstTier).unwrap()
        );
        buckets.push(bucket);
        platform.set_free_bytes("first", free_bytes);
        merge_runs(store);
        store.get_statistics()
    };
    for run_count in 1..=25 {
        assert!(store.has_capacity());
        let statistics = add_second_tier_run(&mut store, 1000);
        assert_eq!(
            (statistics.index_run_count, statistics.deferred_merge_count),
            (run_count, u64::from(run_count >= 8))
        );
    }
    assert!(!store.has_capacity() && !store.has_free_space() && store.has_deletion_reserve());
    platform.set_free_bytes("first", 1 << 30);
    merge_runs(&store);
    assert_eq!((store.get_statistics().index_run_count, store.get_statistics().deferred_merge_count), (3 + 1, 0));
    assert!(store.has_capacity());
    verify_buckets(&buckets, &store).unwrap();
}

#[test]
fn rows_survive_merges_through_every_tier() {
    let platform = SimulatedPlatform::new(0, &DISK_NAMES);
    let mut store = Store::open(build_flushing_config(&platform)).unwrap();
    let mut buckets = Vec::from_iter((0..60).map(ModelBucket::new));
    // The 1,024th flush fills the third tier, and the later ones leave a run in each other tier.
    for index in 0..16 * 8 * 8 + 16 * 8 + 16 + 1 {
        let bucket = &mut buckets[index % 60];
        if index % 50 == 49 {
            bucket.delete(&mut store, 0..2).unwrap();
        }
        save_and_flush(&mut store, bucket, 5);
        merge_runs(&store);
    }
    assert_eq!(store.get_statistics().index_run_count, 4);
    verify_buckets(&buckets, &store).unwrap();
    drop(store);
    verify_buckets(&buckets, &Store::open(build_flushing_config(&platform)).unwrap()).unwrap();
}

#[test]
fn restart_and_lookups_read_a_bounded_part_of_the_disks() {
    let platform = SimulatedPlatform::new(0, &DISK_NAMES);
    let config = StoreConfig { cache_bytes: 0, ..build_flushing_config(&platform) };
    let (mut store, mut buckets) =
        (Store::open(config.clone()).unwrap(), Vec::from_iter((0..10).map(ModelBucket::new)));
    buckets.iter_mut().for_each(|bucket| save_and_flush(&mut store, bucket, 3000));
    let statistics = store.get_statistics();
    drop(store);
    let count_bytes = || DISK_NAMES.map(|name| platform.get_counts(name).read_bytes);
    let previous_bytes = count_bytes();
    let store = Store::open(config).unwrap();
    let [index_bytes, journal_bytes] = [0, 1].map(|index| count_bytes()[index] - previous_bytes[index]);
    assert!(index_bytes < statistics.index_bytes / 50 && journal_bytes < statistics.journal_bytes / 50);

    let previous_count = platform.get_counts("first").read_count;
    let entry_ids = buckets[0].entries.iter().step_by(30).map(|entry| entry.header.id());
    entry_ids.for_each(|id| assert!(store.find_entry(&buckets[0].id, &id).unwrap().is_some()));
    // Each of the 100 calls looks up at most four keys. A lookup reads one filter of each run, an index and a block.
    assert!(platform.get_counts("first").read_count - previous_count <= 100 * 4 * (statistics.index_run_count + 2));
}
