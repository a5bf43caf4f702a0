//! Damage to a store with footers, which is repaired while it serves. On simulated disks.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bucketlog_proof::{BatchPosition, BucketId, encode};
use bucketlog_protocol::{LogReader, Storage};
use bucketlog_store::platform::{Fault, Platform, SimulatedPlatform};
use bucketlog_store::{BackgroundTask, Loss, RepairProgress, Store, StoreConfig};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::crashes::build_config;
use crate::model::ModelBucket;
use crate::runs::apply_random_step;

const DISK_NAMES: [&str; 4] = ["first", "second", "third", "fourth"];
const SECTOR_BYTES: usize = 4096;

/// A stopped provider, with a model that supplies what its peers would.
pub struct Provider {
    pub platform: SimulatedPlatform,
    pub extra_disk_count: usize,
    pub buckets: Vec<ModelBucket>,
    /// The last position that it has signed.
    position: BatchPosition,
}

impl Provider {
    /// Runs a workload with deletions, packs, runs and a deleted log. Some footers precede a compaction of their records.
    pub fn new(seed: u64, extra_disk_count: usize) -> Self {
        let (platform, mut random) = (SimulatedPlatform::new(seed, &DISK_NAMES), StdRng::seed_from_u64(seed));
        let position = BatchPosition { incarnation: 1, boot_id: 0, journal_sequence: 0 };
        let mut provider = Self { platform, extra_disk_count, buckets: Vec::new(), position };
        let mut buckets = Vec::from_iter((0..5).map(ModelBucket::new));
        for start_index in 0..2 {
            let mut store = provider.open_store();
            for index in 0..300u32 {
                // One bucket stays idle, so that an old footer has its latest checkpoint.
                let bucket = &mut buckets[random.random_range(start_index..5)];
                apply_random_step(&mut store, bucket, &mut random, 1).unwrap();
                match random.random_range(0..40) {
                    0 => store.write_footers().unwrap(),
                    1..4 => store.finish_tasks().unwrap(),
                    4..8 => _ = store.write_metadata(&[("key", Some(&index.to_le_bytes()))]).unwrap(),
                    _ => provider.platform.advance_time(Duration::from_millis(100)),
                }
            }
            if start_index == 0 {
                buckets[4].state.info.horizon = Default::default();
                buckets[4].delete_log(&mut store).unwrap();
            }
            for bucket in buckets.iter_mut().filter(|bucket| bucket.staged.is_some()) {
                bucket.commit_with_runs(&mut store).unwrap();
            }
            let journal_sequence = store.write_metadata(&[("key", Some(b"last"))]).unwrap();
            provider.position = BatchPosition { boot_id: store.boot_id(), journal_sequence, ..position };
            store.finish_tasks().unwrap();
            store.write_footers().unwrap();
        }
        Self { buckets, ..provider }
    }

    pub fn copy_disks(&self, seed: u64) -> Self {
        Self { platform: self.platform.copy_disks(seed), buckets: self.buckets.clone(), ..*self }
    }

    pub fn build_config(&self) -> StoreConfig {
        let extra_directories = DISK_NAMES[1..=self.extra_disk_count].iter().map(|name| Path::new("/").join(name));
        StoreConfig {
            extra_directories: extra_directories.collect(),
            memtable_bytes: 32 << 10,
            move_window_bytes: 100 << 10,
            ..build_config(&self.platform)
        }
    }

    /// Opens the store without consent.
    pub fn open_store(&self) -> Store {
        let store = Store::open_read_only(self.build_config()).unwrap();
        store.activate(false).unwrap();
        store.run_task(BackgroundTask::WriteBulkDisks).unwrap();
        store
    }

    pub fn list_files(&self, directory_name: &str) -> BTreeMap<PathBuf, Vec<u8>> {
        let mut files = self.platform.read_files();
        files.retain(|path, _| directory_name.is_empty() || path.iter().any(|name| name == directory_name));
        files
    }

    pub fn remove_entry(&self, path: impl AsRef<Path>) {
        let parent = self.platform.open_directory(path.as_ref().parent().unwrap()).unwrap();
        parent.remove_entry(path.as_ref().file_name().unwrap().to_str().unwrap()).and_then(|()| parent.sync()).unwrap();
    }

    pub fn get_bucket(&self, id: &BucketId) -> &ModelBucket {
        self.buckets.iter().find(|bucket| bucket.id == *id).unwrap()
    }

    /// Does what the provider does until no known damage remains, and lists the entries that it has copied from peers.
    pub fn repair_store(&self, store: &Store) -> Vec<(BucketId, u64)> {
        let mut copied_entries = Vec::new();
        for _ in 0..20 {
            while let Some(step) = store.check_damage().unwrap() {
                for &(id, sequence) in &step.damaged {
                    assert!(
                        store.repair_entry(&id, sequence, &self.get_bucket(&id).entries[sequence as usize]).unwrap()
                    );
                }
                copied_entries.extend(step.damaged);
            }
            // A compaction that meets unrepaired damage fails, and is repeated.
            if store.finish_tasks().is_ok() && store.get_repair_progress().damaged_range_count == 0 {
                store.write_footers().unwrap();
                return copied_entries;
            }
            assert!(store.get_failure().is_none(), "{:?}", store.get_failure());
            self.platform.advance_time(Duration::from_secs(31));
        }
        panic!("the repair does not end: {:?}, {:?}", store.get_repair_progress(), store.compact_journal());
    }

    pub fn scrub_and_repair(&self, store: &Store) -> Vec<(BucketId, u64)> {
        let mut cursor = Default::default();
        while !store.scrub_entries(&mut cursor, 50_000).unwrap().is_pass_complete {}
        for disk_index in 0..self.extra_disk_count {
            while !store.scrub_blobs(disk_index).unwrap().is_pass_complete {}
        }
        self.repair_store(store)
    }

    /// Requires that nothing is lost, and that every answer matches the model.
    pub fn verify_store(&self, store: &Store) {
        assert_eq!(store.get_loss(), Loss::Buckets([].into()));
        assert!(store.get_failure().is_none() && store.covers_position(&self.position));
        assert_eq!(store.get_metadata("key").unwrap(), b"last");
        self.verify_buckets(store);
    }

    pub fn verify_buckets(&self, store: &Store) {
        for bucket in &self.buckets {
            assert_eq!(store.load_bucket(&bucket.id).unwrap().as_ref(), Some(&bucket.state));
            assert_eq!(store.get_checkpoint(&bucket.id).unwrap().as_ref(), bucket.checkpoints.last());
            if !bucket.checkpoints.is_empty() {
                bucket.verify_entries(store, 100);
            }
        }
    }

    /// Requires that each of `entries` overlaps `sector` of a file with `bytes`.
    fn assert_in_sector(&self, entries: &[(BucketId, u64)], bytes: &[u8], sector: &Range<usize>) {
        for (id, sequence) in entries {
            let entry = &self.get_bucket(id).entries[*sequence as usize];
            // A record is a frame, the header, the blob and the writer's signature.
            let nearby = &bytes[sector.start.saturating_sub(entry.blob.len() + 300)..bytes.len().min(sector.end + 200)];
            let header = encode(&entry.header);
            assert!(
                nearby.windows(header.len()).any(|window| window == header),
                "entry {sequence} is not in the sector"
            );
        }
    }

    /// Requires that the journal alone has everything again.
    pub fn verify_journal(&self, store: Store) {
        drop(store);
        self.list_files("footers").keys().for_each(|path| self.remove_entry(path));
        self.remove_entry("/first/data/index");
        self.verify_store(&self.open_store());
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Phase {
    Running,
    Stopped,
    /// The index is deleted too.
    Rebuilding,
}

/// Zeroes one sector of any file, or makes it unreadable. Returns the file's directory and the number of copied entries.
fn run_sector_trial(original: &Provider, seed: u64) -> (String, usize) {
    let (provider, mut random) = (original.copy_disks(seed), StdRng::seed_from_u64(seed));
    let phase = *[Phase::Running, Phase::Running, Phase::Stopped, Phase::Rebuilding].choose(&mut random).unwrap();
    let store = (phase == Phase::Running).then(|| provider.open_store());
    store.iter().for_each(|store| store.write_footers().unwrap());
    let mut files = provider.list_files("");
    // These are zeros, and would be most of the sectors.
    files.retain(|path, _| !path.to_str().unwrap().contains("/spare-"));
    let sectors =
        files.iter().flat_map(|(path, bytes)| (0..bytes.len()).step_by(SECTOR_BYTES).map(move |start| (path, start)));
    let &(path, start) = Vec::from_iter(sectors).choose(&mut random).unwrap();
    let (bytes, is_unreadable) = (&files[path], phase == Phase::Running && random.random_bool(0.3));
    let sector = start..bytes.len().min(start + SECTOR_BYTES);
    println!("seed {seed}: {phase:?}, {sector:?} of {path:?}, is_unreadable {is_unreadable}");
    match is_unreadable {
        true => provider.platform.add_bad_sectors(path, sector.clone()),
        false => provider.platform.corrupt_file(path, |bytes| bytes[sector.clone()].fill(0)),
    }
    if phase == Phase::Rebuilding {
        provider.remove_entry("/first/data/index");
    }
    let store = store.unwrap_or_else(|| provider.open_store());
    for bucket in &provider.buckets {
        assert_eq!(store.get_checkpoint(&bucket.id).unwrap().as_ref(), bucket.checkpoints.last());
    }
    let copied_entries = provider.scrub_and_repair(&store);
    provider.assert_in_sector(&copied_entries, bytes, &sector);
    provider.verify_store(&store);
    // A start cannot tell whether an unreadable sector after the journal's end has records, and fails.
    if !is_unreadable || (path.iter().any(|name| name == "journal") && bytes[sector].iter().any(|byte| *byte != 0)) {
        provider.verify_journal(store);
    }
    (path.parent().unwrap().file_name().unwrap().to_str().unwrap().to_owned(), copied_entries.len())
}

/// `STORE_TEST_SEEDS` sets the number of trials.
fn run_sector_trials(extra_disk_count: usize) {
    let trial_count = std::env::var("STORE_TEST_SEEDS").map_or(100, |count| count.parse().unwrap());
    let mut counts = BTreeMap::<String, (usize, usize)>::new();
    for seeds in Vec::from_iter(0..trial_count).chunks(20) {
        let provider = Provider::new(seeds[0], extra_disk_count);
        for &seed in seeds {
            let (directory, copied_count) = run_sector_trial(&provider, seed);
            let (trial_count, entry_count) = counts.entry(directory).or_default();
            (*trial_count, *entry_count) = (*trial_count + 1, *entry_count + copied_count);
        }
    }
    println!("trials and copied entries by directory: {counts:?}");
    assert!(counts[if extra_disk_count == 0 { "journal" } else { "bulk" }].1 > 0 && counts.contains_key("footers"));
}

#[test]
fn damaged_sector_of_the_only_disk_stops_nothing_and_costs_only_its_entries() {
    run_sector_trials(0);
}

#[test]
fn damaged_sector_of_any_of_four_disks_stops_nothing_and_costs_only_its_entries() {
    run_sector_trials(3);
}

/// Damages one sector of the records that have no footer yet.
fn run_tail_trial(original: &Provider, seed: u64) {
    let (mut provider, mut random) = (original.copy_disks(seed), StdRng::seed_from_u64(seed));
    let (old_files, config) =
        (provider.list_files("journal"), StoreConfig { segment_bytes: 600 << 10, ..provider.build_config() });
    let mut store = Store::open(config).unwrap();
    for _ in 0..random.random_range(1..200) {
        apply_random_step(&mut store, &mut provider.buckets[random.random_range(0..5)], &mut random, 1).unwrap();
        if random.random_bool(0.3) {
            store.run_task(BackgroundTask::FlushIndex).and_then(|_| store.sync_journal()).unwrap();
        }
    }
    store.sync_journal().unwrap();
    provider.position =
        BatchPosition { boot_id: store.boot_id(), journal_sequence: store.get_durable_sequence(), ..provider.position };
    let phase = *[Phase::Running, Phase::Running, Phase::Stopped, Phase::Rebuilding].choose(&mut random).unwrap();
    if phase != Phase::Running && random.random_bool(0.5) {
        // An idle store writes its parity within half a second.
        while store.run_task(BackgroundTask::SyncJournal).unwrap() {}
        provider.platform.kill_process();
    }
    let store = (phase == Phase::Running).then_some(store);

    let mut files = provider.list_files("journal");
    files.retain(|path, _| !old_files.contains_key(path));
    let sectors = files.iter().flat_map(|(path, bytes)| {
        (0..).step_by(SECTOR_BYTES).zip(bytes.chunks(SECTOR_BYTES)).map(move |sector| (path, sector))
    });
    let sectors = Vec::from_iter(sectors.filter(|(_, (_, bytes))| bytes.iter().any(|byte| *byte != 0)));
    let &(path, (start, _)) = sectors.choose(&mut random).unwrap();
    let is_unreadable = random.random_bool(0.3);
    println!("seed {seed}: {phase:?}, offset {start} of {path:?}, is_unreadable {is_unreadable}");
    match is_unreadable {
        true => provider.platform.add_bad_sectors(path, start..start + SECTOR_BYTES),
        false => provider.platform.corrupt_file(path, |bytes| bytes[start..][..SECTOR_BYTES].fill(0)),
    }
    if phase == Phase::Rebuilding {
        provider.remove_entry("/first/data/index");
    }
    let store = store.unwrap_or_else(|| provider.open_store());
    if random.random_bool(0.5) {
        store.write_footers().unwrap();
    }
    for bucket in &provider.buckets {
        assert_eq!(store.get_checkpoint(&bucket.id).unwrap().as_ref(), bucket.checkpoints.last());
        let pending = store.load_bucket(&bucket.id).unwrap().unwrap().pending;
        pending
            .iter()
            .flat_map(|pending| pending.list_staged())
            .for_each(|staged| _ = store.read_staged(*staged).unwrap());
    }
    provider.assert_in_sector(&provider.scrub_and_repair(&store), &files[path], &(start..start + SECTOR_BYTES));
    provider.verify_store(&store);
    assert!(provider.list_files("journal-parity").len() <= 1, "footers have not replaced the parity");
    provider.verify_journal(store);
}

#[test]
fn damaged_sector_without_a_footer_stops_nothing_and_loses_no_state() {
    let trial_count = std::env::var("STORE_TEST_SEEDS").map_or(100, |count| count.parse().unwrap());
    for seeds in Vec::from_iter(0..trial_count).chunks(20) {
        let provider = Provider::new(seeds[0], seeds[0] as usize / 20 % 2 * 3);
        seeds.iter().for_each(|&seed| run_tail_trial(&provider, seed));
    }
}

#[test]
fn zeroed_last_sector_right_after_a_kill_is_no_rollback() {
    let mut provider = Provider::new(0, 0);
    let mut store = provider.open_store();
    provider.buckets[0].save(&mut store, &[100]);
    store.sync_journal().unwrap();
    provider.position =
        BatchPosition { boot_id: store.boot_id(), journal_sequence: store.get_durable_sequence(), ..provider.position };
    provider.platform.kill_process();
    drop(store);
    let (path, bytes) = provider.list_files("journal").pop_last().unwrap();
    let start = bytes.iter().rposition(|byte| *byte != 0).unwrap() / SECTOR_BYTES * SECTOR_BYTES;
    provider.platform.corrupt_file(&path, |bytes| bytes[start..][..SECTOR_BYTES].fill(0));
    provider.verify_store(&provider.open_store());
}

#[test]
fn scrub_restores_the_parity_of_the_index_before_a_table_needs_it() {
    let original = Provider::new(0, 0);
    for is_start_damaged in [true, false] {
        let provider = original.copy_disks(0);
        let store = provider.open_store();
        let files = provider.list_files("parity");
        for (path, bytes) in &files {
            let start = if is_start_damaged { 0 } else { bytes.len() - 8 };
            provider
                .platform
                .corrupt_file(path, |bytes| bytes[start..start + 4].iter_mut().for_each(|byte| *byte = !*byte));
        }
        assert!(store.scrub_entries(&mut Default::default(), u64::MAX).unwrap().is_pass_complete);
        assert!(!files.is_empty() && provider.list_files("parity") == files);
    }
}

#[test]
fn missing_or_truncated_segment_is_repaired_without_lost_state() {
    (0..8).for_each(|seed| remove_each_segment(&Provider::new(seed, seed as usize % 2 * 3)));
}

fn remove_each_segment(original: &Provider) {
    let mut segments = original.list_files("journal");
    segments.retain(|path, _| path.extension().is_some());
    // The last batches, which a close writes, have no footer.
    let parse_position = |path: &Path, index: usize| {
        u64::from_str_radix(&path.file_name().unwrap().to_str().unwrap()[17 * index..][..16], 16).unwrap()
    };
    let footer_end = original.list_files("footers").keys().map(|path| parse_position(path, 1)).max().unwrap();
    let covered_count = segments.keys().skip(1).filter(|path| parse_position(path, 0) <= footer_end).count();
    assert!(covered_count > 0);
    for (index, (path, bytes)) in
        segments.iter().take(covered_count).flat_map(|segment| (0..6).map(move |index| (index, segment)))
    {
        println!("{path:?}, case {index}");
        let provider = original.copy_disks(0);
        match index % 3 {
            2 => {
                let (directory, name) = (path.parent().unwrap(), path.file_name().unwrap().to_str().unwrap());
                provider
                    .platform
                    .open_directory(directory)
                    .unwrap()
                    .truncate_file(name, bytes.len() as u64 / 2)
                    .unwrap();
            }
            _ => provider.remove_entry(path),
        }
        if index % 2 == 1 {
            provider.remove_entry("/first/data/index");
        }
        let store = provider.open_store();
        assert!(!store.has_lost_state());
        // A damaged table of a compacted file is not seen at the start.
        if index % 3 == 2 {
            provider.scrub_and_repair(&store)
        } else {
            provider.repair_store(&store)
        };
        provider.verify_store(&store);
        provider.verify_journal(store);
    }
}

#[test]
fn frequent_scrubs_do_not_postpone_a_repair() {
    let provider = Provider::new(2, 0);
    let (path, _) = provider.list_files("journal").into_iter().max_by_key(|(_, bytes)| bytes.len()).unwrap();
    let store = provider.open_store();
    provider.platform.corrupt_file(&path, |bytes| bytes[SECTOR_BYTES..5 * SECTOR_BYTES].fill(0));
    for _ in 0..3 {
        assert_ne!(store.scrub_entries(&mut Default::default(), u64::MAX).unwrap().damaged, []);
    }
    assert_ne!(store.check_damage().unwrap().unwrap().damaged, []);
}

#[test]
fn short_outage_of_all_reads_needs_no_peer() {
    let provider = Provider::new(2, 0);
    let store = provider.open_store();
    store.write_footers().unwrap();
    let segments = provider.list_files("journal");
    segments.iter().for_each(|(path, bytes)| provider.platform.add_bad_sectors(path, 0..bytes.len()));
    assert_ne!(store.scrub_entries(&mut Default::default(), u64::MAX).unwrap().damaged, []);
    let count_missing =
        || std::iter::from_fn(|| store.check_damage().unwrap()).map(|step| step.damaged.len()).sum::<usize>();
    assert_eq!(count_missing(), 0);
    provider.platform.advance_time(Duration::from_secs(10));
    assert!(count_missing() > 0 && store.get_failure().is_none());
}

#[test]
fn footers_wait_only_on_a_store_that_is_busy_with_small_entries() {
    for (entries_per_second, blob_bytes, is_delayed) in [(100, 100, false), (600, 100, true), (600, 17_000, false)] {
        let platform = SimulatedPlatform::new(0, &DISK_NAMES);
        let config = StoreConfig { extra_directories: Vec::new(), segment_bytes: 1 << 30, ..build_config(&platform) };
        let (mut store, mut buckets) = (Store::open(config).unwrap(), (0..11).map(ModelBucket::new));
        for mut bucket in &mut buckets {
            bucket.save(&mut store, &vec![blob_bytes; entries_per_second]);
            store.sync_journal().unwrap();
            while store.update_footers().unwrap().is_some() {}
            platform.advance_time(Duration::from_secs(1));
        }
        let is_unprotected = store.get_repair_progress().unprotected_bytes == store.get_statistics().journal_bytes;
        assert_eq!(is_unprotected, is_delayed, "{entries_per_second} entries of {blob_bytes} bytes");
    }
}

#[test]
fn segment_that_returns_before_its_repair_is_used_again() {
    let provider = Provider::new(2, 0);
    let (path, _) = provider.list_files("journal").into_iter().max_by_key(|(_, bytes)| bytes.len()).unwrap();
    let (directory, name) = (
        provider.platform.open_directory(path.parent().unwrap()).unwrap(),
        path.file_name().unwrap().to_str().unwrap(),
    );
    directory.rename(name, "absent").unwrap();
    let store =
        Store::open(StoreConfig { min_garbage_bytes: 0, min_deleted_bytes: 0, ..provider.build_config() }).unwrap();
    // No peer supplies the entries.
    for _ in 0..5 {
        while store.check_damage().unwrap().is_some() {}
        store.finish_tasks().ok();
        provider.platform.advance_time(Duration::from_mins(5));
    }
    assert!(store.get_repair_progress().missing_bytes > 0);
    drop(store);
    directory.rename("absent", name).unwrap();
    let store = provider.open_store();
    assert_eq!(provider.scrub_and_repair(&store), []);
    provider.verify_store(&store);
}

#[test]
fn rebuild_from_footers_reads_little_of_a_store_with_large_blobs() {
    let mut provider = Provider::new(3, 0);
    let config = StoreConfig { segment_bytes: 4 << 20, ..provider.build_config() };
    let (mut store, mut buckets) = (Store::open(config.clone()).unwrap(), [5, 6, 7].map(ModelBucket::new));
    for index in 0..2100 {
        buckets[index % 3].save(&mut store, &[30_000]);
        if index % 100 == 0 {
            store.seal_anchor().unwrap();
            store.write_footers().unwrap();
        }
    }
    store.write_footers().unwrap();
    provider.buckets.extend(buckets);
    let journal_bytes = store.get_statistics().journal_file_bytes;
    drop(store);
    // The last segment is always read.
    drop(provider.open_store());
    provider.remove_entry("/first/data/index");
    let previous_bytes = provider.platform.get_counts("first").read_bytes;
    let store = Store::open(config).unwrap();
    let read_bytes = provider.platform.get_counts("first").read_bytes - previous_bytes;
    println!("the rebuild read {read_bytes} of {journal_bytes} bytes");
    assert!(read_bytes < journal_bytes / 40, "{read_bytes} of {journal_bytes} bytes");
    provider.verify_store(&store);
}

#[test]
fn footers_of_a_later_history_are_not_used_with_an_old_journal() {
    let provider = Provider::new(4, 0);
    let old_segments = provider.list_files("journal");
    let (mut store, mut bucket) = (
        Store::open(StoreConfig {
            min_garbage_bytes: u64::MAX,
            min_deleted_bytes: u64::MAX,
            ..provider.build_config()
        })
        .unwrap(),
        provider.buckets[1].clone(),
    );
    (0..40).for_each(|_| bucket.save(&mut store, &[100; 10]));
    store.finish_tasks().unwrap();
    store.write_footers().unwrap();
    let position = BatchPosition { incarnation: 1, boot_id: store.boot_id(), journal_sequence: bucket.sequence };
    drop(store);
    provider
        .list_files("journal")
        .keys()
        .filter(|path| !old_segments.contains_key(*path))
        .for_each(|path| provider.remove_entry(path));
    for _ in 0..2 {
        let mut store = provider.open_store();
        assert!(store.has_lost_state() && !store.covers_position(&position));
        provider.verify_buckets(&store);
        // The journal passes the positions of the other history.
        ModelBucket::new(store.boot_id()).save(&mut store, &[100_000; 5]);
        drop(store);
        provider.remove_entry("/first/data/index");
    }
}

#[test]
fn log_whose_last_signatures_are_lost_goes_back_to_a_signed_checkpoint() {
    let mut provider = Provider::new(5, 0);
    let (mut bucket, mut signed_state) = (ModelBucket::new(5), None);
    // Each round is in its own segment.
    for round in 0..3 {
        let mut store = provider.open_store();
        bucket.save(&mut store, &[100]);
        store.seal_anchor().unwrap();
        signed_state.get_or_insert(bucket.state.clone());
        if round == 2 {
            store.write_footers().unwrap();
        }
    }
    drop(provider.open_store());
    // The last round is lost with its footer's copy, and the one before it has only that copy.
    let contains_round = |bytes: &[u8], round: usize| {
        bytes.windows(64).any(|window| window == bucket.checkpoints[round].signatures[0].signature.0)
    };
    for (path, _) in provider.list_files("journal").iter().filter(|(_, bytes)| contains_round(bytes, 1)) {
        provider.remove_entry(path);
    }
    let store = Store::open(provider.build_config()).unwrap();
    provider.buckets.push(bucket.clone());
    provider.repair_store(&store);
    drop(store);
    provider.list_files("footers").keys().for_each(|path| provider.remove_entry(path));
    for (path, bytes) in provider.list_files("journal").iter().filter(|(_, bytes)| contains_round(bytes, 2)) {
        let signature = bucket.checkpoints[2].signatures[0].signature.0;
        let offset = bytes.windows(64).position(|window| window == signature).unwrap();
        provider.platform.corrupt_file(path, |bytes| bytes[offset..offset + 8].fill(0));
    }
    provider.buckets[5].roll_back(signed_state);
    for _ in 0..2 {
        provider.remove_entry("/first/data/index");
        let store = provider.open_store();
        assert_eq!(store.get_loss(), Loss::Buckets([bucket.id].into()));
        provider.verify_buckets(&store);
    }
}

#[test]
fn power_loss_at_each_step_of_a_repair_loses_nothing() {
    let original = Provider::new(6, 0);
    let (path, _) = original.list_files("journal").into_iter().rev().nth(2).unwrap();
    original.remove_entry(path);
    for step in (0..).step_by(3) {
        let provider = original.copy_disks(step);
        let store = provider.open_store();
        let fault_step = provider.platform.get_step_count() + step;
        provider.platform.schedule_fault(fault_step, Fault::PowerLoss);
        for _ in 0..3 {
            while let Ok(Some(check)) = store.check_damage() {
                for (id, sequence) in check.damaged {
                    store.repair_entry(&id, sequence, &provider.get_bucket(&id).entries[sequence as usize]).ok();
                }
            }
            store.finish_tasks().and_then(|()| store.write_footers()).ok();
            provider.platform.advance_time(Duration::from_secs(31));
        }
        if provider.platform.get_step_count() <= fault_step {
            assert_eq!(store.get_repair_progress(), RepairProgress::default());
            return assert!(step > 10);
        }
        drop(store);
        let store = provider.open_store();
        provider.scrub_and_repair(&store);
        provider.verify_store(&store);
        provider.verify_journal(store);
    }
}

#[test]
fn repair_finds_an_entry_whose_update_follows_it_by_any_distance() {
    for (extra_disk_count, is_index_removed) in [(0, false), (0, true), (2, false)] {
        let platform = SimulatedPlatform::new(0, &DISK_NAMES);
        let position = BatchPosition { incarnation: 1, boot_id: 0, journal_sequence: 0 };
        let mut provider = Provider { platform, extra_disk_count, buckets: Vec::new(), position };
        let config = StoreConfig { segment_bytes: 2 << 20, move_window_bytes: u64::MAX, ..provider.build_config() };
        let mut store = Store::open(config).unwrap();
        let [mut slow, mut busy] = [0, 1].map(ModelBucket::new);
        slow.save(&mut store, &[100]);
        slow.vote(&mut store, &[1000]).unwrap();
        for index in 0..32 {
            busy.save(&mut store, &[1 << 20]);
            store.sync_journal().unwrap();
            // A check extends to the end of a footer, and these few records would all share one.
            if index == 4 {
                store.write_footers().unwrap();
            }
        }
        slow.commit(&mut store).unwrap();
        store.close();
        let (id, blob) = (slow.id, &slow.entries[1].blob);
        let has_blob = |bytes: &Vec<u8>| bytes.windows(blob.len()).any(|window| window == &blob[..]);
        let (path, _) = provider.list_files("journal").into_iter().find(|(_, bytes)| has_blob(bytes)).unwrap();
        provider.buckets = vec![slow, busy];
        provider.remove_entry(path);
        if is_index_removed {
            provider.remove_entry("/first/data/index");
        }
        let store = provider.open_store();
        assert!(!store.has_lost_state());
        assert!(provider.repair_store(&store).contains(&(id, 1)), "{extra_disk_count} extra disks");
        provider.get_bucket(&id).verify(&store).unwrap();
    }
}
