//! A store that reports no damage can read every entry, without a scrub. On simulated disks.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::{NetworkId, PublicKey};
use bucketlog_protocol::{LogReader, Storage};
use bucketlog_store::platform::{Caching, Platform, SimulatedPlatform};
use bucketlog_store::{BackgroundTask, Store, StoreConfig, restore_journal};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::model::ModelBucket;
use crate::runs::apply_random_step;

const DISK_NAMES: [&str; 7] = ["fast", "bulk-1", "bulk-2", "bulk-3", "bulk-4", "bulk-5", "bulk-6"];
/// Below `min_free_bytes`, so that segments spill.
const LOW_FREE_BYTES: u64 = 900 << 10;

type Files = BTreeMap<PathBuf, Vec<u8>>;

/// A provider whose model supplies what its peers would.
struct Provider {
    platform: SimulatedPlatform,
    config: StoreConfig,
    store: Store,
    buckets: Vec<ModelBucket>,
    random: StdRng,
    used_disk_count: usize,
    is_spilling: bool,
    has_zeroed_sector: bool,
    has_truncated_log: bool,
}

impl Provider {
    fn new(seed: u64, bulk_disk_count: usize) -> Self {
        let platform = SimulatedPlatform::new(seed, &DISK_NAMES);
        let config = StoreConfig {
            extra_directories: DISK_NAMES[1..=bulk_disk_count].iter().map(|name| Path::new("/").join(name)).collect(),
            segment_bytes: 128 << 10,
            move_window_bytes: 256 << 10,
            min_free_bytes: 1 << 20,
            min_deleted_bytes: 32 << 10,
            memtable_bytes: 24 << 10,
            zero_fill_bytes: 8 << 10,
            platform: Arc::new(platform.clone()),
            ..StoreConfig::new("/fast/data", NetworkId([1; 32]), PublicKey([2; 32]))
        };
        let (store, buckets) = (Store::open(config.clone()).unwrap(), (0..4).map(ModelBucket::new).collect());
        let (random, used_disk_count) = (StdRng::seed_from_u64(seed), bulk_disk_count);
        Self {
            platform,
            config,
            store,
            buckets,
            random,
            used_disk_count,
            is_spilling: false,
            has_zeroed_sector: false,
            has_truncated_log: false,
        }
    }

    /// Starts with consent after `change_disks`. The logs may be shorter only if `may_lose_state`.
    fn restart_after(&mut self, may_lose_state: bool, change_disks: impl FnOnce(&mut Self)) {
        self.store.close();
        self.platform.set_free_bytes("fast", 1 << 30);
        change_disks(self);
        self.store = Store::open(self.config.clone()).unwrap();
        for bucket in &mut self.buckets {
            let state = self.store.load_bucket(&bucket.id).unwrap();
            if state != bucket.is_created.then(|| bucket.state.clone()) {
                let size = state.as_ref().map_or(0, |state| state.end.frontier.size());
                assert!(
                    may_lose_state || size == bucket.entries.len() as u64,
                    "a log has {size} of {} entries",
                    bucket.entries.len()
                );
                bucket.roll_back(state);
                self.has_truncated_log = true;
            }
        }
        if self.store.has_lost_state() {
            self.store.acknowledge_lost_state().unwrap();
        }
        self.limit_free_space();
        self.store.run_task(BackgroundTask::WriteBulkDisks).unwrap();
        if may_lose_state && self.has_zeroed_sector {
            // The record of a bulk segment's damage may be among the lost ones.
            self.scrub_bulk_disks();
        }
    }

    fn restart(&mut self) {
        self.restart_after(false, |_| ());
    }

    fn limit_free_space(&self) {
        let is_low = self.is_spilling && !self.config.extra_directories.is_empty();
        self.platform.set_free_bytes("fast", if is_low { LOW_FREE_BYTES } else { 1 << 30 });
    }

    fn list_files(&self, directory: &str) -> Files {
        self.platform.read_files().into_iter().filter(|(path, _)| path.starts_with(directory)).collect()
    }

    fn replace_data_directory(&self, files: &Files) {
        self.platform.open_directory("/fast".as_ref()).unwrap().remove_entry("data").unwrap();
        for (path, bytes) in files {
            self.platform.create_directory(path.parent().unwrap()).unwrap();
            let directory = self.platform.open_directory(path.parent().unwrap()).unwrap();
            let file = directory.create_file(path.file_name().unwrap().to_str().unwrap(), Caching::Buffered);
            file.and_then(|mut file| file.write_at(bytes, 0).and_then(|()| file.sync())).unwrap();
            directory.sync().unwrap();
        }
    }

    /// Loses the data directory. If the store has reported every record as protected, no log may be shorter afterwards.
    fn restore_journal(&mut self) {
        if std::mem::take(&mut self.has_truncated_log) {
            // Unlike a catch-up, the model continues a truncated log with other entries. So the truncation must not be lost.
            self.run_background_work();
        }
        let is_protected = self.store.get_repair_progress().unprotected_bytes == 0;
        self.restart_after(!is_protected, |provider| {
            provider.replace_data_directory(&Files::new());
            let lost_bytes = restore_journal(&provider.config).unwrap().lost_bytes;
            assert!(lost_bytes == 0 || !is_protected);
        });
    }

    fn add_bulk_disk(&mut self) {
        self.used_disk_count += 1;
        let path = Path::new("/").join(DISK_NAMES[self.used_disk_count]);
        self.restart_after(false, |provider| provider.config.extra_directories.push(path));
    }

    /// Saves `round_count` rounds of `blob_lengths` to each bucket.
    fn save_rounds(&mut self, round_count: usize, blob_lengths: &[usize]) {
        for _ in 0..round_count {
            self.limit_free_space();
            self.buckets.iter_mut().for_each(|bucket| bucket.save(&mut self.store, blob_lengths));
            self.store.sync_journal().unwrap();
        }
    }

    /// Runs the store's tasks and writes its footers. A compaction that meets unrepaired damage fails, and is repeated.
    fn run_background_work(&self) {
        for _ in 0..2 {
            self.limit_free_space();
            self.platform.advance_time(Duration::from_secs(31));
            self.store.finish_tasks().ok();
            self.store.write_footers().ok();
        }
    }

    /// Runs up to `max_count` checks, and copies the missing entries if `has_peers`. Returns the number of those entries.
    fn run_checks(&self, max_count: usize, has_peers: bool) -> usize {
        let mut missing_count = 0;
        for step in std::iter::from_fn(|| self.store.check_damage().ok().flatten()).take(max_count) {
            missing_count += step.damaged.len();
            for (id, sequence) in step.damaged.into_iter().filter(|_| has_peers) {
                let bucket = self.buckets.iter().find(|bucket| bucket.id == id).unwrap();
                self.platform.set_free_bytes("fast", 1 << 30);
                self.store.repair_entry(&id, sequence, &bucket.entries[sequence as usize]).ok();
            }
            self.store.sync_journal().ok();
        }
        missing_count
    }

    /// Repairs until the store reports no damage, and then reads every entry. Returns the number of copied entries.
    fn repair_and_verify(&self) -> usize {
        let mut copied_count = 0;
        for _ in 0..30 {
            copied_count += self.run_checks(1000, true);
            if self.store.get_repair_progress().damaged_range_count == 0 {
                if self.store.has_removable_segments() {
                    self.store.remove_foreign_segments().unwrap();
                }
                self.buckets.iter().for_each(|bucket| verify_reads(bucket, &self.store));
                return copied_count;
            }
            self.run_background_work();
            assert!(self.store.get_failure().is_none(), "{:?}", self.store.get_failure());
        }
        panic!("the repair does not end: {:?}, {:?}", self.store.get_repair_progress(), self.store.compact_journal());
    }

    fn scrub_disks(&self) {
        self.store.scrub_entries(&mut Default::default(), u64::MAX).unwrap();
        self.scrub_bulk_disks();
    }

    fn scrub_bulk_disks(&self) {
        for disk_index in 0..self.config.extra_directories.len() {
            while !self.store.scrub_blobs(disk_index).unwrap().is_pass_complete {}
        }
    }

    /// Zeroes one sector of a bulk segment, or of a journal segment other than the last one.
    fn zero_random_sector(&mut self) {
        let mut files = Vec::from_iter(self.platform.read_files());
        files.retain(|(path, _)| path.extension().is_some_and(|name| name == "segment" || name == "compacted"));
        files.pop();
        let Some((path, bytes)) = files.choose(&mut self.random) else { return };
        let start = self.random.random_range(0..bytes.len()) / 4096 * 4096;
        self.has_zeroed_sector = true;
        println!("zeroing offset {start} of {path:?}");
        self.platform.corrupt_file(path, |bytes| bytes[start..].iter_mut().take(4096).for_each(|byte| *byte = 0));
    }

    /// Call it before the loss of a footer, which would otherwise be a second fault of the same records.
    fn repair_zeroed_sector(&self) {
        if self.has_zeroed_sector {
            self.repair_and_verify();
        }
    }

    /// Runs the repairs and the background work while some reads of every disk fail.
    fn run_with_read_errors(&mut self, error_percent: u32) {
        self.store.sync_journal().unwrap();
        self.platform.set_read_error_percent(error_percent);
        for _ in 0..3 {
            self.run_checks(20, true);
            self.run_background_work();
        }
        self.platform.set_read_error_percent(0);
        if self.store.get_failure().is_some() {
            self.restart();
        }
    }

    fn apply_random_writes(&mut self) {
        for _ in 0..self.random.random_range(20..120) {
            self.limit_free_space();
            let bucket = &mut self.buckets[self.random.random_range(0..4)];
            // Only its compaction fails, while damage waits for a repair. The last rounds stay open.
            apply_random_step(&mut self.store, bucket, &mut self.random, 1).ok();
            if self.random.random_bool(0.2) && bucket.staged.is_none() {
                bucket.save(&mut self.store, &[50, 6000]);
            }
            self.store.sync_journal().unwrap();
        }
    }
}

/// Reads each entry. It needs no proof, which a log lacks from the loss of a delete or collapse entry until it has caught up.
fn verify_reads(bucket: &ModelBucket, store: &Store) {
    assert_eq!(store.get_checkpoint(&bucket.id).unwrap().as_ref(), bucket.checkpoints.last());
    let runs = store.list_runs(&bucket.id, 0..bucket.entries.len() as u64).unwrap();
    for (sequence, entry) in (0..).zip(&bucket.entries) {
        if runs.iter().all(|run| !run.bounds.sequences.contains(&sequence)) {
            let stored = store.read_entries(&bucket.id, sequence..sequence + 1, 0).unwrap().remove(0);
            assert_eq!(stored.entry.header, entry.header);
            assert!(stored.deleted_by.is_some() || stored.entry.blob == entry.blob);
        }
    }
}

fn run_seed(seed: u64) {
    let mut provider = Provider::new(seed, seed as usize % 3);
    provider.is_spilling = seed % 2 == 1;
    // A copy of the data directory, since which the history has not been cut.
    let mut old_files: Option<Files> = None;
    for _ in 0..40 {
        let (operation, disk_count) = (provider.random.random_range(0..20), provider.config.extra_directories.len());
        println!("seed {seed}: operation {operation} with {disk_count} bulk disks");
        let has_mirror = |provider: &Provider| {
            let mut directories = provider.config.extra_directories.iter();
            directories.any(|path| !provider.list_files(path.join("footers").to_str().unwrap()).is_empty())
        };
        match operation {
            0..5 => provider.apply_random_writes(),
            5..9 => provider.run_background_work(),
            9 => provider.restart(),
            10 => {
                let (max_count, has_peers) = (provider.random.random_range(1..4), provider.random.random());
                provider.run_checks(max_count, has_peers);
            }
            11 => _ = provider.repair_and_verify(),
            12 if provider.used_disk_count + 1 < DISK_NAMES.len() => {
                provider.add_bulk_disk();
                old_files = None;
            }
            13 if disk_count > 0 => {
                provider.repair_zeroed_sector();
                let disk_index = provider.random.random_range(0..disk_count);
                provider.restart_after(true, |provider| _ = provider.config.extra_directories.remove(disk_index));
                if provider.random.random() && has_mirror(&provider) {
                    provider.restore_journal();
                }
                old_files = None;
            }
            14 if has_mirror(&provider) => {
                provider.restore_journal();
                old_files = None;
            }
            15 | 16 => match old_files.take() {
                Some(files) => provider.restart_after(true, |provider| {
                    provider.replace_data_directory(&files);
                    // The ledger's position shows the rollback.
                    let directory = provider.platform.open_directory("/fast/data".as_ref()).unwrap();
                    directory.create_file("lost-state", Caching::Buffered).unwrap();
                }),
                None => {
                    provider.repair_zeroed_sector();
                    old_files = Some(provider.list_files("/fast"));
                }
            },
            17 => {
                provider.repair_and_verify();
                provider.run_background_work();
                provider.zero_random_sector();
                provider.scrub_disks();
            }
            18 | 19 => {
                let error_percent = provider.random.random_range(1..40);
                provider.run_with_read_errors(error_percent);
            }
            _ => (),
        }
    }
    provider.repair_and_verify();
    provider.run_background_work();
    provider.repair_and_verify();
}

/// `STORE_TEST_SEEDS` sets the number of seeds, and `STORE_TEST_FIRST_SEED` the first one.
#[test]
fn store_without_damage_reads_every_entry_after_restores_rollbacks_disk_changes_and_read_errors() {
    let read_number = |name, default| std::env::var(name).map_or(default, |text| text.parse::<u64>().unwrap());
    (read_number("STORE_TEST_FIRST_SEED", 0)..).take(read_number("STORE_TEST_SEEDS", 24) as usize).for_each(run_seed);
}

#[test]
fn restart_during_the_recovery_after_a_restore_forgets_no_missing_blob() {
    let mut provider = Provider::new(0, 1);
    provider.config.move_window_bytes = 1 << 30;
    provider.restart();
    provider.save_rounds(20, &[8000]);
    provider.run_background_work();
    provider.config.move_window_bytes = 1;
    provider.restore_journal();
    // The move finds no blob, and marks the range as moved.
    provider.run_background_work();
    provider.restart();
    assert_eq!(provider.repair_and_verify(), 80);
}

#[test]
fn restore_copies_the_blobs_of_rounds_that_were_open_during_a_move() {
    let mut provider = Provider::new(0, 1);
    provider.buckets[0].vote(&mut provider.store, &[8000]).unwrap();
    // The update that lists the blob follows it at a distance.
    (0..30).for_each(|_| provider.buckets[1].save(&mut provider.store, &[600_000]));
    provider.restart();
    provider.run_background_work();
    provider.buckets[0].commit(&mut provider.store).unwrap();
    (0..2).for_each(|_| provider.buckets[1].save(&mut provider.store, &[600_000]));
    provider.restart();
    provider.run_background_work();
    provider.restore_journal();
    assert_eq!(provider.repair_and_verify(), 1);
}

#[test]
fn restore_after_an_added_disk_needs_no_peer_for_small_entries() {
    let mut provider = Provider::new(0, 0);
    provider.save_rounds(200, &[50]);
    provider.run_background_work();
    provider.add_bulk_disk();
    assert!(provider.store.get_repair_progress().unprotected_bytes > 200_000);
    provider.run_background_work();
    provider.scrub_disks();
    provider.run_background_work();
    assert_eq!(provider.store.get_repair_progress().unprotected_bytes, 0);
    provider.restore_journal();
    assert_eq!(provider.repair_and_verify(), 0);
}

#[test]
fn restore_without_one_bulk_disk_copies_all_of_its_blobs() {
    for seed in 0..8 {
        let mut provider = Provider::new(seed, 2);
        for _ in 0..6 {
            provider.save_rounds(50, &[2000]);
            provider.run_background_work();
        }
        provider.restart_after(true, |provider| {
            provider.config.extra_directories.remove(seed as usize % 2);
            provider.replace_data_directory(&Files::new());
            restore_journal(&provider.config).unwrap();
        });
        provider.repair_and_verify();
    }
}

#[test]
fn old_data_directory_keeps_its_segments_in_place_of_spilled_ones() {
    for is_copy_of_running_store in [false, true] {
        let mut provider = Provider::new(0, 1);
        // The records of the move then stay in the last segment, which the old copy lacks.
        (provider.config.move_window_bytes, provider.config.min_deleted_bytes) = (1 << 30, u64::MAX);
        provider.restart();
        provider.save_rounds(60, &[2000]);
        provider.run_background_work();
        if !is_copy_of_running_store {
            provider.restart();
        }
        let old_files = provider.list_files("/fast");
        provider.is_spilling = true;
        provider.save_rounds(20, &[2000]);
        provider.restart();
        provider.run_background_work();
        assert!(provider.store.list_disks()[1].journal_bytes > 0);
        provider.restart_after(true, |provider| provider.replace_data_directory(&old_files));
        for bucket in &provider.buckets {
            assert_eq!(provider.store.read_entries(&bucket.id, 0..60, usize::MAX).unwrap().len(), 60);
        }
        provider.repair_and_verify();
    }
}

#[test]
fn restart_forgets_no_damage_that_a_read_has_found() {
    for (bulk_disk_count, directory) in [(0, "/fast/data/journal"), (1, "/bulk-1/bulk")] {
        let mut provider = Provider::new(0, bulk_disk_count);
        provider.save_rounds(50, &[8000]);
        provider.restart();
        provider.run_background_work();
        let (id, blob) = (provider.buckets[0].id, provider.buckets[0].entries[1].blob.clone());
        for (path, bytes) in provider.list_files(directory) {
            if let Some(offset) = bytes.windows(32).position(|window| *window == blob[..32]) {
                provider.platform.corrupt_file(&path, |bytes| bytes[offset..offset + 100].fill(0));
            }
        }
        provider.store.read_entries(&id, 1..2, 0).unwrap_err();
        provider.restart();
        assert_eq!(provider.repair_and_verify(), 1);
    }
}

#[test]
fn rewrite_of_a_repaired_segment_keeps_the_blobs_whose_reads_fail_meanwhile() {
    let mut provider = Provider::new(0, 0);
    provider.config.segment_bytes = 1 << 30;
    provider.restart();
    provider.save_rounds(20, &[8000]);
    provider.restart();
    provider.run_background_work();
    let (path, bytes) = provider.list_files("/fast/data/journal").into_iter().max_by_key(|file| file.1.len()).unwrap();
    provider.platform.corrupt_file(&path, |bytes| bytes[32 << 10..44 << 10].fill(0));
    provider.scrub_disks();
    while provider.store.get_repair_progress().incomplete_range_count > 0 {
        provider.run_checks(1000, true);
        provider.platform.advance_time(Duration::from_secs(10));
    }
    let offsets = bytes.len() / 2..bytes.len() * 3 / 4;
    provider.platform.add_bad_sectors(&path, offsets.clone());
    provider.store.compact_journal().unwrap_err();
    // Writing the sectors ends their errors.
    let directory = provider.platform.open_directory(path.parent().unwrap()).unwrap();
    let mut file = directory.open_writer(path.file_name().unwrap().to_str().unwrap()).unwrap();
    file.write_at(&bytes[offsets.clone()], offsets.start as u64).and_then(|()| file.sync()).unwrap();
    assert_eq!(provider.repair_and_verify(), 0);
    assert!(!provider.list_files("/fast/data/journal").contains_key(&path));
}

#[test]
fn footer_counts_as_protected_only_once_a_bulk_disk_has_it() {
    for is_disk_failed in [false, true] {
        let mut provider = Provider::new(0, 1);
        provider.run_background_work();
        provider.platform.set_failed("bulk-1", is_disk_failed);
        provider.platform.set_free_bytes("bulk-1", 0);
        provider.save_rounds(200, &[50]);
        provider.run_background_work();
        assert!(provider.store.get_repair_progress().unprotected_bytes > 200_000);
        provider.platform.set_failed("bulk-1", false);
        provider.platform.set_free_bytes("bulk-1", 1 << 30);
        for _ in 0..3 {
            provider.platform.advance_time(Duration::from_secs(31));
            provider.store.finish_tasks().unwrap();
            while provider.store.update_footers().unwrap().is_some() {}
        }
        assert_eq!(provider.store.get_repair_progress().unprotected_bytes, 0);
        provider.restore_journal();
        assert_eq!(provider.repair_and_verify(), 0);
    }
}

#[test]
fn damage_to_the_blob_of_an_open_round_is_repaired_after_that_round() {
    for is_restarted in [false, true] {
        let mut provider = Provider::new(0, 0);
        provider.buckets[0].vote(&mut provider.store, &[20_000]).unwrap();
        // The index is flushed, so no replay reads the blob.
        provider.buckets[1].save(&mut provider.store, &[10; 500]);
        provider.run_background_work();
        let blob = provider.buckets[0].staged.as_ref().unwrap().1[0].entry.blob.clone();
        let (path, bytes) = provider.list_files("/fast/data/journal").pop_first().unwrap();
        let offset = bytes.windows(32).position(|window| *window == blob[..32]).unwrap();
        provider.platform.corrupt_file(&path, |bytes| bytes[offset..offset + 12_000].fill(0));
        provider.scrub_disks();
        provider.run_checks(1000, true);
        provider.buckets[0].commit(&mut provider.store).unwrap();
        if is_restarted {
            provider.restart();
        }
        assert_eq!(provider.repair_and_verify(), 1);
    }
}

#[test]
fn replay_applies_a_pack_whose_last_updates_are_collapsed() {
    run_seed(110);
}

#[test]
fn rollback_rebuilds_an_index_whose_spilled_segments_were_compacted_since() {
    [267, 377].into_iter().for_each(run_seed);
}

#[test]
fn missing_segment_that_footers_cover_in_part_is_rewritten() {
    run_seed(367);
}

#[test]
fn log_that_ends_with_a_pack_without_signatures_goes_back_to_a_signed_checkpoint() {
    let mut provider = Provider::new(0, 1);
    (provider.config.min_deleted_bytes, provider.config.move_window_bytes) = (u64::MAX, u64::MAX);
    provider.restart();
    for sequence in (0..100).step_by(2) {
        provider.buckets[0].save(&mut provider.store, &[100]);
        provider.buckets[0].delete(&mut provider.store, sequence..sequence + 1).unwrap();
    }
    provider.buckets[0].save(&mut provider.store, &[100]);
    provider.store.seal_anchor().unwrap();
    provider.run_background_work();
    (provider.config.min_deleted_bytes, provider.config.min_garbage_bytes) = (0, 0);
    // The restored updates have no signatures, except for the last one.
    provider.restore_journal();
    provider.store.compact_journal().unwrap();
    provider.restart_after(true, |provider| {
        let signature = provider.buckets[0].checkpoints.last().unwrap().signatures[0].signature.0;
        for (path, bytes) in provider.list_files("/fast/data/journal") {
            if let Some(offset) = bytes.windows(64).position(|window| window == signature) {
                provider.platform.corrupt_file(&path, |bytes| bytes[offset..offset + 8].fill(0));
            }
        }
        for (parent, name) in [("/bulk-1", "footers"), ("/fast/data", "index"), ("/fast/data", "journal-parity")] {
            provider.platform.open_directory(parent.as_ref()).unwrap().remove_entry(name).ok();
        }
    });
    assert!(provider.buckets[0].entries.len() < 101);
    provider.repair_and_verify();
}

#[test]
fn frequent_restarts_do_not_postpone_the_footers_of_a_busy_store() {
    let mut provider = Provider::new(0, 0);
    for _ in 0..3 {
        provider.restart();
        let boot_position = provider.store.get_durable_sequence();
        for _ in 0..7 {
            provider.buckets[0].save(&mut provider.store, &[10; 600]);
            provider.store.sync_journal().unwrap();
            while provider.store.update_footers().unwrap().is_some() {}
            provider.platform.advance_time(Duration::from_secs(1));
        }
        let boot_bytes = provider.store.get_durable_sequence() - boot_position;
        assert!(provider.store.get_repair_progress().unprotected_bytes < boot_bytes * 3 / 2);
    }
}
