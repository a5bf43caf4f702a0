//! The loss of a whole bulk disk, or of the data directory's. On simulated disks.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use bucketlog_proof::{BucketId, EntryKind, NetworkId, PublicKey};
use bucketlog_protocol::{LogReader, Storage, StorageError};
use bucketlog_store::platform::{Fault, SimulatedPlatform};
use bucketlog_store::{Loss, OpenError, RepairProgress, Store, StoreConfig, restore_journal};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::model::{ModelBucket, list_deleting_sequences};
use crate::repair::Provider;

const BLOB_BYTES: usize = 30_000;

/// One fast disk and 12 bulk disks, with rounds of one entry of the mean size.
struct FullProvider {
    platform: SimulatedPlatform,
    config: StoreConfig,
    disk_names: Vec<String>,
    buckets: Vec<ModelBucket>,
    random: StdRng,
}

impl FullProvider {
    fn new(write_count: usize) -> (Self, Store) {
        let disk_names = Vec::from_iter((0..13).map(|index| format!("disk-{index}")));
        let platform = SimulatedPlatform::new(0, &Vec::from_iter(disk_names.iter().map(String::as_str)));
        let config = StoreConfig {
            extra_directories: disk_names[1..].iter().map(|name| Path::new("/").join(name)).collect(),
            segment_bytes: 1 << 20,
            move_window_bytes: 6 << 20,
            zero_fill_bytes: 0,
            platform: std::sync::Arc::new(platform.clone()),
            ..StoreConfig::new("/disk-0/data", NetworkId([1; 32]), PublicKey([2; 32]))
        };
        let (buckets, random) = ((0..20).map(ModelBucket::new).collect(), StdRng::seed_from_u64(0));
        let mut store = Store::open(config.clone()).unwrap();
        let mut provider = Self { platform, config, disk_names, buckets, random };
        provider.save_entries(&mut store, write_count);
        (provider, store)
    }

    /// Saves 10 entries a second, and runs all background work after each second.
    fn save_entries(&mut self, store: &mut Store, count: usize) {
        for index in 1..=count {
            assert!(index == 1 || store.has_capacity(), "a write is refused");
            self.buckets[self.random.random_range(0..20)].save(store, &[BLOB_BYTES]);
            if index % 10 == 0 {
                self.platform.advance_time(Duration::from_secs(1));
                store.seal_anchor().unwrap();
                store.finish_tasks().unwrap();
                while store.update_footers().unwrap().is_some() {}
            }
        }
    }

    /// Runs the checks that are due, and returns the length of the blobs that it has copied from peers.
    fn copy_missing_entries(&self, store: &Store) -> u64 {
        let mut byte_count = 0;
        while let Some(step) = store.check_damage().unwrap() {
            for (id, sequence) in step.damaged {
                let entry = &self.buckets.iter().find(|bucket| bucket.id == id).unwrap().entries[sequence as usize];
                assert!(store.repair_entry(&id, sequence, entry).unwrap());
                byte_count += entry.blob.len() as u64;
            }
        }
        byte_count
    }

    fn count_bulk_read_bytes(&self) -> u64 {
        self.disk_names[1..].iter().map(|name| self.platform.get_counts(name).read_bytes).sum()
    }

    fn verify_buckets(&self, store: &Store) {
        self.buckets.iter().for_each(|bucket| bucket.verify(store).unwrap());
    }
}

#[test]
fn bulk_disk_that_fails_under_load_costs_its_own_blobs_and_no_write() {
    let (mut provider, mut store) = FullProvider::new(2000);
    let lost_bytes = store.list_disks()[5].live_bytes;
    provider.platform.set_failed("disk-5", true);
    let (mut copied_bytes, read_bytes) = (0, provider.count_bulk_read_bytes());
    for second in 0..20 {
        provider.save_entries(&mut store, 10);
        copied_bytes += provider.copy_missing_entries(&store);
        assert!(second >= 9 || copied_bytes == 0, "a short outage needs no repair");
    }
    let read_bytes = provider.count_bulk_read_bytes() - read_bytes;
    println!("lost {lost_bytes} bytes, copied {copied_bytes}, read {read_bytes} from bulk disks");
    assert!(lost_bytes > 3 << 20 && copied_bytes <= lost_bytes);
    assert_eq!(store.get_repair_progress().damaged_range_count, 0);
    assert!(!store.has_lost_state());
    provider.verify_buckets(&store);
    drop(store);
    provider.config.extra_directories.remove(4);
    let store = Store::open(provider.config.clone()).unwrap();
    assert!(!store.has_lost_state() && provider.copy_missing_entries(&store) == 0);
    provider.verify_buckets(&store);
}

#[test]
fn bulk_disk_that_returns_is_not_repaired_further() {
    let (mut provider, mut store) = FullProvider::new(600);
    provider.platform.set_failed("disk-5", true);
    for _ in 0..15 {
        provider.save_entries(&mut store, 10);
        // No peer answers.
        while store.check_damage().unwrap().is_some() {}
    }
    assert!(store.get_repair_progress().missing_bytes > 0);
    provider.platform.set_failed("disk-5", false);
    provider.save_entries(&mut store, 10);
    assert_eq!(provider.copy_missing_entries(&store), 0);
    assert_eq!(store.get_repair_progress().damaged_range_count, 0);
    provider.verify_buckets(&store);
}

#[test]
fn removed_bulk_disk_is_repaired_beside_deletions_and_runs() {
    for seed in 0..4 {
        let mut provider = Provider::new(seed, 3);
        provider.extra_disk_count = 2;
        let store = provider.open_store();
        let copied_entries = provider.repair_store(&store);
        let is_live = |&(id, sequence): &(BucketId, u64)| {
            list_deleting_sequences(&provider.get_bucket(&id).entries)[sequence as usize].is_none()
        };
        assert!(copied_entries.iter().all(is_live));
        assert_eq!(BTreeSet::from_iter(&copied_entries).len(), copied_entries.len());
        provider.verify_store(&store);
        // The footers of that disk are written again.
        assert_eq!(store.get_repair_progress(), RepairProgress::default());
        drop(store);
        provider.remove_entry("/first/data");
        assert_eq!(restore_journal(&provider.build_config()).unwrap().lost_bytes, 0);
    }
}

#[test]
fn lost_data_directory_is_restored_from_a_small_share_of_the_bulk_disks() {
    let (provider, store) = FullProvider::new(4000);
    let [bulk_bytes, moved_bytes] =
        store.list_disks().iter().fold([0, 0], |sums, disk| [sums[0] + disk.bulk_bytes, sums[1] + disk.live_bytes]);
    drop(store);
    let mut provider =
        FullProvider { config: StoreConfig { directory: "/disk-0/new".into(), ..provider.config }, ..provider };
    assert!(matches!(Store::open(provider.config.clone()), Err(OpenError::ExtraDirectory { .. })));
    let read_bytes = provider.count_bulk_read_bytes();
    assert_eq!(restore_journal(&provider.config).unwrap().lost_bytes, 0);
    let mut store = Store::open(provider.config.clone()).unwrap();
    store.finish_tasks().unwrap();
    let read_bytes = provider.count_bulk_read_bytes() - read_bytes;
    assert_eq!(store.get_loss(), Loss::Unknown);
    assert!(matches!(restore_journal(&provider.config), Err(OpenError::Locked { .. })));

    let mut copied_bytes = provider.copy_missing_entries(&store);
    for bucket in &mut provider.buckets {
        let size = bucket.entries.len();
        bucket.roll_back(store.load_bucket(&bucket.id).unwrap());
        for _ in bucket.entries.len()..size {
            bucket.save(&mut store, &[BLOB_BYTES]);
            copied_bytes += BLOB_BYTES as u64;
        }
    }
    let unmoved_bytes = 4000 * BLOB_BYTES as u64 - moved_bytes / (BLOB_BYTES as u64 + 137) * BLOB_BYTES as u64;
    println!("read {read_bytes} of {bulk_bytes} bulk bytes; copied {copied_bytes}, with {unmoved_bytes} unmoved");
    assert!(read_bytes < bulk_bytes / 50);
    // A move in the last seconds has no footer yet.
    assert!(copied_bytes <= unmoved_bytes + provider.config.move_window_bytes * 5 / 4);
    provider.verify_buckets(&store);
    drop(store);
    assert!(matches!(restore_journal(&provider.config), Err(OpenError::CannotRestore { .. })));
}

#[test]
fn journal_is_not_restored_while_a_bulk_disk_is_not_mounted() {
    let (provider, store) = FullProvider::new(400);
    drop(store);
    let config = StoreConfig { directory: "/disk-0/new".into(), ..provider.config };
    let mount_point = Path::new("/disk-0");
    let mut unmounted_config = config.clone();
    unmounted_config.extra_directories[0] = mount_point.into();
    let result = restore_journal(&unmounted_config);
    assert!(
        matches!(&result, Err(OpenError::ExtraDirectory { directory, .. }) if directory == mount_point),
        "{result:?}"
    );
    assert_eq!(restore_journal(&config).unwrap().lost_bytes, 0);
}

#[test]
fn restored_journal_has_every_log_after_a_power_loss_at_any_step() {
    let original = Provider::new(7, 3);
    original.remove_entry("/first/data");
    for step in 0.. {
        let provider = original.copy_disks(step);
        provider.platform.schedule_fault(step, Fault::PowerLoss);
        let is_interrupted = restore_journal(&provider.build_config()).is_err();
        provider.platform.clear_faults();
        // The command can also be interrupted after the store's part of it.
        assert_eq!(restore_journal(&provider.build_config()).unwrap().lost_bytes, 0);
        let store = Store::open(provider.build_config()).unwrap();
        assert_eq!((store.get_loss(), store.get_metadata("key").unwrap()), (Loss::Unknown, b"last".to_vec()));
        // A lone survivor lacks only blobs.
        for bucket in &provider.buckets {
            for (sequence, entry) in (0..).zip(&bucket.entries) {
                let result = store.read_entries(&bucket.id, sequence..sequence + 1, 0);
                assert!(
                    result.is_ok()
                        || (entry.header.kind == EntryKind::Blob
                            && matches!(result, Err(StorageError::DamagedEntry { .. })))
                );
            }
        }
        provider.repair_store(&store);
        provider.verify_buckets(&store);
        if !is_interrupted {
            return assert!(step > 10);
        }
    }
}
