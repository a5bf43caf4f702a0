//! Moves of blobs to bulk disks and their compaction, on simulated disks.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::{NetworkId, PublicKey};
use bucketlog_protocol::{LogReader, Storage, StorageError};
use bucketlog_store::platform::{Fault, IoCounts, Platform, SimulatedPlatform};
use bucketlog_store::{BackgroundTask, DiskState, Store, StoreConfig, set_draining};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::model::{ModelBucket, verify_buckets};
use crate::runs::apply_random_step;

const BULK_NAMES: [&str; 3] = ["bulk-1", "bulk-2", "bulk-3"];
const BLOB_BYTES: usize = 8000;

pub struct Machine {
    pub platform: SimulatedPlatform,
    pub config: StoreConfig,
}

impl Machine {
    pub fn new() -> Self {
        let platform = SimulatedPlatform::new(1, &["fast", "bulk-1", "bulk-2", "bulk-3"]);
        let config = StoreConfig {
            extra_directories: BULK_NAMES.map(|name| Path::new("/").join(name)).into(),
            segment_bytes: 128 << 10,
            move_window_bytes: 1 << 20,
            min_free_bytes: 1 << 20,
            min_deleted_bytes: 8 << 10,
            memtable_bytes: 24 << 10,
            zero_fill_bytes: 0,
            platform: Arc::new(platform.clone()),
            ..StoreConfig::new("/fast/data", NetworkId([1; 32]), PublicKey([2; 32]))
        };
        Self { platform, config }
    }

    pub fn copy_disks(&self, seed: u64) -> Self {
        let platform = self.platform.copy_disks(seed);
        Self { config: StoreConfig { platform: Arc::new(platform.clone()), ..self.config.clone() }, platform }
    }

    pub fn open_store(&self) -> Store {
        let store = Store::open_read_only(self.config.clone()).unwrap();
        assert!(!store.has_lost_state());
        store.activate(false).map(|()| store).unwrap()
    }

    /// Saves `round_count` blobs to each of 8 buckets, moves all of them, and returns the open store.
    fn fill_and_move(&self, round_count: usize) -> (Store, Vec<ModelBucket>) {
        let (mut store, mut buckets) = (self.open_store(), Vec::from_iter((0..8).map(ModelBucket::new)));
        save_rounds(&mut store, &mut buckets, round_count);
        store.close();
        let store = Store::open(StoreConfig { move_window_bytes: store.get_durable_sequence(), ..self.config.clone() });
        let store = store.unwrap();
        self.finish_tasks(&store);
        (store, buckets)
    }

    /// Also lets each disk repeat its check.
    pub fn finish_tasks(&self, store: &Store) {
        for _ in 0..2 {
            self.platform.advance_time(Duration::from_secs(61));
            store.finish_tasks().unwrap();
        }
    }

    pub fn remove_index(&self) {
        self.platform.open_directory("/fast/data".as_ref()).unwrap().remove_entry("index").unwrap();
    }

    fn list_files(&self, directory: &str) -> Vec<(PathBuf, Vec<u8>)> {
        self.platform.read_files().into_iter().filter(|(path, _)| path.starts_with(directory)).collect()
    }

    fn count_copies(&self, directory: &str, blob: &[u8]) -> usize {
        self.list_files(directory).iter().filter(|(_, bytes)| find_blob(bytes, blob).is_some()).count()
    }

    fn sum_bulk_counts(&self, get_count: fn(IoCounts) -> u64) -> u64 {
        BULK_NAMES.into_iter().map(|name| get_count(self.platform.get_counts(name))).sum()
    }
}

fn find_blob(bytes: &[u8], blob: &[u8]) -> Option<usize> {
    bytes.windows(32).position(|window| window == &blob[..32])
}

fn save_rounds(store: &mut Store, buckets: &mut [ModelBucket], round_count: usize) {
    for _ in 0..round_count {
        buckets.iter_mut().for_each(|bucket| bucket.save(store, &[BLOB_BYTES]));
        store.sync_journal().unwrap();
    }
}

pub fn list_states(store: &Store) -> Vec<DiskState> {
    store.list_disks().into_iter().map(|status| status.state).collect()
}

/// Lists the bucket's index and the sequence number of each entry whose read fails.
fn list_damaged_entries(store: &Store, buckets: &[ModelBucket]) -> Vec<(usize, u64)> {
    let entries = buckets
        .iter()
        .enumerate()
        .flat_map(|(index, bucket)| (0..bucket.entries.len() as u64).map(move |sequence| (index, sequence)));
    let is_damaged =
        |&(index, sequence): &(usize, u64)| match store.read_entries(&buckets[index].id, sequence..sequence + 1, 0) {
            Err(StorageError::DamagedEntry { .. }) => true,
            result => result.map(|_| false).unwrap(),
        };
    entries.filter(is_damaged).collect()
}

fn repair_entries(store: &Store, buckets: &[ModelBucket], entries: &[(usize, u64)]) {
    for &(index, sequence) in entries {
        assert!(store.repair_entry(&buckets[index].id, sequence, &buckets[index].entries[sequence as usize]).unwrap());
    }
}

#[test]
fn blobs_leave_the_journal_and_a_rebuild_reads_no_bulk_segment() {
    let machine = Machine::new();
    let (store, buckets) = machine.fill_and_move(32);
    let (disks, blob_bytes) = (store.list_disks(), 8 * 32 * BLOB_BYTES as u64);
    assert!(disks[0].journal_bytes < blob_bytes / 5, "{disks:?}");
    assert!(disks[1..].iter().all(|disk| disk.live_bytes > blob_bytes / 4), "{disks:?}");
    assert_eq!(machine.count_copies("/", &buckets[3].entries[7].blob), 1);
    verify_buckets(&buckets, &store).unwrap();
    store.close();
    machine.remove_index();
    let read_bytes = machine.sum_bulk_counts(|counts| counts.read_bytes);
    let store = machine.open_store();
    machine.finish_tasks(&store);
    assert!(machine.sum_bulk_counts(|counts| counts.read_bytes) - read_bytes < 1000);
    assert_eq!(store.list_disks()[1].live_bytes, disks[1].live_bytes);
    verify_buckets(&buckets, &store).unwrap();
}

#[test]
fn moved_blobs_leave_the_journal_before_an_old_segment_is_compacted_again() {
    let machine = Machine::new();
    let (mut store, mut old_buckets) = machine.fill_and_move(64);
    old_buckets.iter_mut().for_each(|bucket| bucket.delete_log(&mut store).unwrap());
    let (mut buckets, moved_bytes) =
        (Vec::from_iter((8..16).map(ModelBucket::new)), store.get_statistics().moved_bytes);
    save_rounds(&mut store, &mut buckets, 96);
    let other_tasks = BackgroundTask::ALL.into_iter().filter(|task| *task != BackgroundTask::CompactJournal);
    while other_tasks.clone().filter(|task| store.run_task(*task).unwrap()).count() > 0 {}
    let statistics = store.get_statistics();
    assert!(statistics.moved_bytes > moved_bytes);
    while store.get_statistics().compacted_bytes == statistics.compacted_bytes {
        assert!(store.run_task(BackgroundTask::CompactJournal).unwrap());
    }
    assert_eq!(machine.count_copies("/fast", &buckets[0].entries[0].blob), 0);
}

#[test]
fn store_with_one_disk_writes_a_blob_once() {
    let mut machine = Machine::new();
    machine.config.extra_directories.clear();
    let statistics = machine.fill_and_move(32).0.get_statistics();
    assert_eq!((statistics.moved_bytes, statistics.compacted_bytes), (0, 0));
}

#[test]
fn copy_of_a_bucket_takes_one_read_for_each_extent() {
    let machine = Machine::new();
    let (store, buckets) = machine.fill_and_move(64);
    let read_count = machine.sum_bulk_counts(|counts| counts.read_count);
    assert_eq!(store.read_entries(&buckets[2].id, 0..64, usize::MAX).unwrap().len(), 64);
    // A segment holds 16 blobs.
    assert!(machine.sum_bulk_counts(|counts| counts.read_count) - read_count <= 5);
}

#[test]
fn saves_deletions_and_collapses_use_no_bulk_disk() {
    let mut machine = Machine::new();
    machine.config.move_window_bytes = 1;
    let (mut store, mut bucket, mut random) = (machine.open_store(), ModelBucket::new(0), StdRng::seed_from_u64(1));
    machine.finish_tasks(&store);
    for _ in 0..80 {
        let counts = BULK_NAMES.map(|name| machine.platform.get_counts(name));
        (0..10).for_each(|_| apply_random_step(&mut store, &mut bucket, &mut random, 1).unwrap());
        store.get_checkpoint(&bucket.id).unwrap();
        store.sync_journal().unwrap();
        assert_eq!(BULK_NAMES.map(|name| machine.platform.get_counts(name)), counts);
        store.finish_tasks().unwrap();
    }
    assert!(store.get_statistics().moved_bytes > 0 && !store.list_runs(&bucket.id, 0..u64::MAX).unwrap().is_empty());
    bucket.verify_ranges(&store, 50);
}

#[test]
fn deleted_blobs_and_released_logs_leave_the_bulk_disks() {
    let machine = Machine::new();
    let (mut store, mut buckets) = machine.fill_and_move(32);
    let file_bytes = store.get_statistics().bulk_file_bytes;
    for sequence in (0..32).step_by(2) {
        buckets[1..].iter_mut().for_each(|bucket| bucket.delete(&mut store, sequence..sequence + 1).unwrap());
    }
    let released_blob = buckets[0].entries[5].blob.clone();
    buckets[0].delete_log(&mut store).unwrap();
    buckets[0].save(&mut store, &[10]);
    machine.finish_tasks(&store);
    let live_bytes: u64 = store.list_disks().iter().map(|disk| disk.live_bytes).sum();
    assert_eq!(live_bytes, 7 * 16 * (BLOB_BYTES as u64 + 137));
    assert!(store.get_statistics().bulk_file_bytes < file_bytes * 3 / 5);
    assert_eq!(machine.count_copies("/", &released_blob), 0);
    verify_buckets(&buckets, &store).unwrap();

    buckets.iter_mut().for_each(|bucket| bucket.delete(&mut store, 0..32).unwrap());
    machine.finish_tasks(&store);
    assert!(BULK_NAMES.iter().all(|name| machine.list_files(&format!("/{name}/bulk")).is_empty()));
    store.close();
    machine.remove_index();
    let store = machine.open_store();
    machine.finish_tasks(&store);
    assert_eq!(store.get_statistics().bulk_file_bytes, 0);
    verify_buckets(&buckets, &store).unwrap();
}

#[test]
fn full_or_failed_bulk_disks_delay_only_the_move() {
    let machine = Machine::new();
    let (mut store, mut buckets) = machine.fill_and_move(2);
    machine.platform.set_free_bytes("bulk-1", 0);
    BULK_NAMES[1..].iter().for_each(|name| machine.platform.set_failed(name, true));
    let moved_bytes = store.get_statistics().moved_bytes;
    save_rounds(&mut store, &mut buckets, 32);
    machine.finish_tasks(&store);
    assert!(store.has_capacity() && store.get_statistics().moved_bytes == moved_bytes);
    assert_eq!(list_states(&store), [DiskState::Healthy, DiskState::Full, DiskState::Failed, DiskState::Failed]);
    machine.platform.set_failed("bulk-2", false);
    machine.finish_tasks(&store);
    assert!(store.list_disks()[2].live_bytes > 1 << 20);
    machine.platform.set_failed("bulk-3", false);
    verify_buckets(&buckets, &store).unwrap();
}

#[test]
fn small_fast_disk_moves_blobs_before_it_is_full() {
    let mut machine = Machine::new();
    machine.config.move_window_bytes = 32 << 30;
    machine.platform.set_free_bytes("fast", 5 << 20);
    let (mut store, mut buckets) = (machine.open_store(), Vec::from_iter((0..8).map(ModelBucket::new)));
    for _ in 0..128 {
        assert!(store.has_capacity());
        save_rounds(&mut store, &mut buckets, 1);
        store.finish_tasks().unwrap();
    }
    verify_buckets(&buckets, &store).unwrap();
}

#[test]
fn full_fast_disk_recovers_once_a_bulk_disk_has_space() {
    let machine = Machine::new();
    machine.platform.set_free_bytes("fast", 4 << 20);
    let (mut store, mut buckets) = (machine.open_store(), Vec::from_iter((0..8).map(ModelBucket::new)));
    while store.has_capacity() {
        save_rounds(&mut store, &mut buckets, 1);
    }
    machine.finish_tasks(&store);
    assert!(store.has_capacity());
    verify_buckets(&buckets, &store).unwrap();
}

#[test]
fn removed_disk_costs_only_its_blobs_and_may_return() {
    let mut machine = Machine::new();
    let (store, buckets) = machine.fill_and_move(32);
    let (lost_bytes, files) = (store.list_disks()[3].live_bytes, machine.list_files("/bulk-3"));
    store.close();
    let directory = machine.config.extra_directories.pop().unwrap();
    let store = machine.open_store();
    machine.finish_tasks(&store);
    let damaged = list_damaged_entries(&store, &buckets);
    assert_eq!(damaged.len() as u64 * (BLOB_BYTES as u64 + 137), lost_bytes);
    assert_eq!(
        store.list_disks().pop().map(|disk| (disk.state, disk.missing_bytes)),
        Some((DiskState::Removed, lost_bytes))
    );
    assert!(store.is_entry_lost(&buckets[damaged[0].0].id, damaged[0].1).unwrap());
    repair_entries(&store, &buckets, &damaged[..damaged.len() / 2]);
    machine.finish_tasks(&store);
    store.close();
    assert!(machine.list_files("/bulk-3") == files);

    let mut returned = machine.copy_disks(2);
    returned.config.extra_directories.push(directory);
    let store = returned.open_store();
    returned.finish_tasks(&store);
    verify_buckets(&buckets, &store).unwrap();
    assert!(store.list_disks()[3].bulk_bytes < lost_bytes);

    let store = machine.open_store();
    repair_entries(&store, &buckets, &damaged[damaged.len() / 2..]);
    machine.finish_tasks(&store);
    assert_eq!(list_states(&store), [DiskState::Healthy; 3]);
    verify_buckets(&buckets, &store).unwrap();
}

#[test]
fn damaged_disk_id_or_list_of_disks_is_restored_from_its_copy() {
    let machine = Machine::new();
    let (store, buckets) = machine.fill_and_move(8);
    store.close();
    for path in ["/bulk-1/disk-id", "/bulk-1/disk-id.copy", "/fast/data/disks", "/fast/data/disks.copy"] {
        let expected = machine.platform.read_files().remove(Path::new(path));
        machine.platform.corrupt_file(path.as_ref(), |bytes| bytes.fill(0));
        verify_buckets(&buckets, &machine.open_store()).unwrap();
        machine.platform.add_bad_sectors(path.as_ref(), 0..1);
        verify_buckets(&buckets, &machine.open_store()).unwrap();
        assert_eq!(machine.platform.read_files().remove(Path::new(path)), expected);
    }
}

#[test]
fn read_from_memory_never_waits_for_a_bulk_disk() {
    let machine = Machine::new();
    let (store, buckets) = machine.fill_and_move(8);
    let read_count = machine.sum_bulk_counts(|counts| counts.read_count);
    assert!(bucketlog_store::platform::read_from_memory(|| store.read_entries(&buckets[0].id, 0..1, 0)).is_none());
    assert_eq!(machine.sum_bulk_counts(|counts| counts.read_count), read_count);
    assert_eq!(store.get_statistics().damaged_entry_count, 0);
}

#[test]
fn disk_that_answers_no_read_stays_failed_and_one_with_a_bad_sector_is_healthy() {
    let machine = Machine::new();
    let (store, buckets) = machine.fill_and_move(32);
    // The kernel still answers for the names and the free space.
    for (path, bytes) in machine.list_files("/bulk-1") {
        machine.platform.add_bad_sectors(&path, 0..bytes.len());
    }
    machine.platform.add_bad_sectors(&machine.list_files("/bulk-2/bulk")[0].0, 5120..5632);
    assert!(list_damaged_entries(&store, &buckets).len() > 1);
    for _ in 0..2 {
        machine.finish_tasks(&store);
        assert_eq!(list_states(&store)[1..], [DiskState::Failed, DiskState::Healthy, DiskState::Healthy]);
    }
}

#[test]
fn outage_of_a_bulk_disk_loses_and_deletes_nothing() {
    let machine = Machine::new();
    let (store, buckets) = machine.fill_and_move(32);
    machine.platform.set_failed("bulk-2", true);
    machine.finish_tasks(&store);
    let (index, sequence) = list_damaged_entries(&store, &buckets)[0];
    assert!(!store.is_entry_lost(&buckets[index].id, sequence).unwrap() && store.has_capacity());
    machine.platform.set_failed("bulk-2", false);
    machine.finish_tasks(&store);
    verify_buckets(&buckets, &store).unwrap();
}

#[test]
fn drained_disk_is_removed_without_any_loss() {
    let mut machine = Machine::new();
    let (mut store, mut buckets) = machine.fill_and_move(32);
    set_draining(&machine.platform, "/bulk-1".as_ref(), true).unwrap();
    save_rounds(&mut store, &mut buckets, 32);
    machine.finish_tasks(&store);
    assert_eq!(list_states(&store)[1], DiskState::Drained);
    assert!(machine.list_files("/bulk-1/bulk").is_empty());
    store.close();
    machine.config.extra_directories.remove(0);
    verify_buckets(&buckets, &machine.open_store()).unwrap();
}

#[test]
fn damaged_or_unreadable_blob_keeps_its_extent_on_a_draining_disk_until_it_is_repaired() {
    for is_unreadable in [false, true] {
        let machine = Machine::new();
        let (store, buckets) = machine.fill_and_move(32);
        let (path, _) = machine.list_files("/bulk-1/bulk").remove(0);
        match is_unreadable {
            true => machine.platform.add_bad_sectors(&path, 5120..5632),
            false => machine.platform.corrupt_file(&path, |bytes| bytes[5120..5632].fill(0)),
        }
        set_draining(&machine.platform, "/bulk-1".as_ref(), true).unwrap();
        machine.finish_tasks(&store);
        assert_eq!((list_states(&store)[1], machine.list_files("/bulk-1/bulk").len()), (DiskState::Draining, 1));
        let damaged = list_damaged_entries(&store, &buckets);
        assert_eq!(damaged.len(), 1);
        repair_entries(&store, &buckets, &damaged);
        machine.finish_tasks(&store);
        assert_eq!(list_states(&store)[1], DiskState::Drained);
        verify_buckets(&buckets, &store).unwrap();
    }
}

#[test]
fn salvage_reads_the_moved_blobs_after_a_lost_update_even_once_their_disk_is_drained() {
    let machine = Machine::new();
    let (store, buckets) = machine.fill_and_move(32);
    store.close();
    let (bucket, signature) = (&buckets[0], buckets[0].checkpoints[10].signatures[0].signature.0);
    for (path, bytes) in machine.list_files("/fast/data/journal") {
        find_blob(&bytes, &signature)
            .into_iter()
            .for_each(|offset| machine.platform.corrupt_file(&path, |bytes| bytes[offset..][..8].fill(0)));
    }
    machine.remove_index();
    machine.platform.open_directory("/fast/data".as_ref()).unwrap().remove_entry("journal-parity").unwrap();
    let store = Store::open(machine.config.clone()).unwrap();
    assert_eq!(store.get_checkpoint(&bucket.id).unwrap().unwrap().checkpoint.size, 10);
    ["/bulk-1", "/bulk-2"].into_iter().for_each(|path| set_draining(&machine.platform, path.as_ref(), true).unwrap());
    machine.finish_tasks(&store);
    assert_eq!(list_states(&store)[1..3], [DiskState::Drained; 2]);
    let copy = store.open_for_salvage(&bucket.id, Duration::ZERO).unwrap().unwrap();
    let entries = copy.read_entries(&bucket.id, 0..32, usize::MAX).unwrap();
    assert!(entries.into_iter().map(|stored| stored.entry).eq(bucket.entries.iter().cloned()));
}

#[test]
fn old_copy_of_the_data_directory_is_detected_and_deletes_no_later_segment() {
    let machine = Machine::new();
    let (mut store, mut buckets) = machine.fill_and_move(8);
    let (old_buckets, old_files) = (buckets.clone(), machine.list_files("/fast"));
    save_rounds(&mut store, &mut buckets, 32);
    machine.finish_tasks(&store);
    let (boot_id, journal_sequence) = (store.boot_id(), store.get_durable_sequence());
    store.close();
    let later_files = BULK_NAMES.map(|name| machine.list_files(&format!("/{name}/bulk")));
    machine.platform.open_directory("/fast".as_ref()).unwrap().remove_entry("data").unwrap();
    for (path, bytes) in old_files {
        machine.platform.create_directory(path.parent().unwrap()).unwrap();
        let (directory, name) =
            (machine.platform.open_directory(path.parent().unwrap()).unwrap(), path.file_name().unwrap());
        let file = directory.create_file(name.to_str().unwrap(), bucketlog_store::platform::Caching::Buffered);
        file.unwrap().write_at(&bytes, 0).unwrap();
    }
    let store = Store::open(machine.config.clone()).unwrap();
    assert!(!store.covers_position(&bucketlog_proof::BatchPosition { incarnation: 1, boot_id, journal_sequence }));
    machine.finish_tasks(&store);
    verify_buckets(&old_buckets, &store).unwrap();
    assert!(store.list_disks().iter().map(|disk| disk.unknown_bytes).sum::<u64>() > 1 << 20);
    assert!(BULK_NAMES.map(|name| machine.list_files(&format!("/{name}/bulk"))) == later_files);

    // The provider has recovered.
    store.acknowledge_lost_state().unwrap();
    assert!(!store.has_removable_segments(), "no check has located the entries");
    while store.check_damage().unwrap().is_some() {}
    assert!(store.has_removable_segments());
    store.remove_foreign_segments().unwrap();
    machine.finish_tasks(&store);
    let files = BULK_NAMES.iter().flat_map(|name| machine.list_files(&format!("/{name}/bulk")));
    assert_eq!(files.map(|(_, bytes)| bytes.len() as u64).sum::<u64>(), store.get_statistics().bulk_file_bytes);
    assert!(!store.has_removable_segments());
    verify_buckets(&old_buckets, &store).unwrap();
}

/// Interrupts a move, a compaction and a draining at each step, and lets a second process finish them.
#[test]
fn fault_at_each_step_of_the_background_work_loses_no_blob_and_leaks_no_space() {
    let machine = Machine::new();
    let (mut store, mut buckets) = machine.fill_and_move(8);
    buckets.iter_mut().for_each(|bucket| bucket.delete(&mut store, 2..6).unwrap());
    save_rounds(&mut store, &mut buckets, 8);
    store.close();
    set_draining(&machine.platform, "/bulk-3".as_ref(), true).unwrap();
    let run_with_fault = |fault: Option<(u64, Fault)>| {
        let mut copy = machine.copy_disks(fault.map_or(0, |(step, _)| step));
        copy.config.move_window_bytes = 1;
        let store = copy.open_store();
        let first_step = copy.platform.get_step_count();
        fault.into_iter().for_each(|(step, fault)| copy.platform.schedule_fault(first_step + step, fault));
        let result = store.finish_tasks();
        let step_count = copy.platform.get_step_count() - first_step;
        if result.is_ok() && fault.is_some_and(|(_, fault)| matches!(fault, Fault::IoError | Fault::DiskFull)) {
            // The error was a bulk disk's, so the same process continues.
            copy.finish_tasks(&store);
        }
        copy.platform.clear_faults();
        copy.platform.cut_power();
        drop(store);
        let store = copy.open_store();
        verify_buckets(&buckets, &store).unwrap();
        copy.finish_tasks(&store);
        verify_buckets(&buckets, &store).unwrap();
        let disks = store.list_disks();
        assert_eq!(
            disks.iter().map(|disk| disk.live_bytes).sum::<u64>(),
            8 * 12 * (BLOB_BYTES as u64 + 137),
            "{fault:?}"
        );
        let file_bytes = BULK_NAMES
            .iter()
            .flat_map(|name| copy.list_files(&format!("/{name}/bulk")))
            .map(|file| file.1.len() as u64);
        assert_eq!(
            (file_bytes.sum(), disks[3].state),
            (store.get_statistics().bulk_file_bytes, DiskState::Drained),
            "{fault:?}"
        );
        step_count
    };
    let step_count = run_with_fault(None);
    assert!(step_count > 100);
    std::thread::scope(|scope| {
        for fault in [Fault::PowerLoss, Fault::Kill, Fault::IoError, Fault::DiskFull] {
            scope.spawn(move || (0..step_count).for_each(|step| _ = run_with_fault(Some((step, fault)))));
        }
    });
}

#[test]
fn segment_whose_journal_record_is_gone_is_committed_again() {
    let machine = Machine::new();
    let (mut store, mut buckets) = (machine.open_store(), Vec::from_iter((0..8).map(ModelBucket::new)));
    save_rounds(&mut store, &mut buckets, 32);
    while store.get_statistics().moved_bytes == 0 {
        store.run_task(BackgroundTask::PlanMoves).and_then(|_| store.run_task(BackgroundTask::WriteBulkDisks)).unwrap();
    }
    let file_bytes = store.get_statistics().bulk_file_bytes;
    machine.platform.kill_process();
    let store = Store::open(StoreConfig { move_window_bytes: u64::MAX, ..machine.config.clone() }).unwrap();
    assert!(store.get_statistics().bulk_file_bytes < file_bytes);
    machine.finish_tasks(&store);
    assert_eq!(store.get_statistics().bulk_file_bytes, file_bytes);
    verify_buckets(&buckets, &store).unwrap();
}

/// Prints the operations of 12 bulk disks for each entry, with buckets, segments and windows at 1/100 of their real sizes.
#[test]
#[ignore = "a measurement that takes 4 GB of memory"]
fn measure_disk_operations() {
    const BUCKET_COUNT: usize = 1500;
    const ENTRY_COUNT: usize = 33_000;
    let names = Vec::from_iter((0..13).map(|index| format!("disk-{index}")));
    let platform = SimulatedPlatform::new(1, &Vec::from_iter(names.iter().map(String::as_str)));
    let config = StoreConfig {
        extra_directories: names[1..].iter().map(|name| Path::new("/").join(name)).collect(),
        segment_bytes: 10 << 20,
        move_window_bytes: 320 << 20,
        platform: Arc::new(platform.clone()),
        ..StoreConfig::new("/disk-0/data", NetworkId([1; 32]), PublicKey([2; 32]))
    };
    let (mut store, mut random) = (Store::open(config).unwrap(), StdRng::seed_from_u64(1));
    let mut buckets = Vec::from_iter((0..BUCKET_COUNT as u32).map(ModelBucket::new));
    let mut previous = [0; 4];
    let mut print_counts = |phase: &str, entry_count: usize, store: &Store| {
        let counts = names[1..].iter().map(|name| platform.get_counts(name));
        let values = counts.map(|counts| {
            [counts.read_count, counts.read_bytes, counts.write_count + counts.sync_count, counts.written_bytes]
        });
        let sums = values.fold([0; 4], |sums, values| std::array::from_fn(|index| sums[index] + values[index]));
        let [reads, read_bytes, writes, written_bytes] =
            std::array::from_fn(|index| (sums[index] - previous[index]) as f64 / entry_count as f64);
        let milliseconds = 6.7 * reads + 8.3 * writes + (read_bytes + written_bytes) / 200e3;
        let statistics = store.get_statistics();
        println!(
            "{phase}: {reads:.3} reads of {read_bytes:.0} B, {writes:.3} writes and syncs of {written_bytes:.0} B, \
             {milliseconds:.2} ms; journal {} B, bulk {} B",
            statistics.journal_file_bytes, statistics.bulk_file_bytes
        );
        previous = sums;
    };
    for index in 0..ENTRY_COUNT {
        buckets[random.random_range(0..BUCKET_COUNT)].save(&mut store, &[30_000]);
        if index % 100 == 99 {
            store.finish_tasks().unwrap();
        }
    }
    print_counts("a write", ENTRY_COUNT, &store);
    for bucket in &buckets {
        store.read_entries(&bucket.id, 0..bucket.entries.len() as u64, usize::MAX).unwrap();
    }
    print_counts("a copied entry", ENTRY_COUNT, &store);
    let released_count = buckets[..BUCKET_COUNT * 3 / 10].iter().map(|bucket| bucket.entries.len()).sum();
    buckets[..BUCKET_COUNT * 3 / 10].iter_mut().for_each(|bucket| bucket.delete_log(&mut store).unwrap());
    store.finish_tasks().unwrap();
    print_counts("a released entry", released_count, &store);
}

#[test]
fn scrub_of_a_large_index_looks_up_few_entries_and_still_finds_damaged_blobs() {
    let machine = Machine::new();
    let (store, _) = machine.fill_and_move(100);
    drop(store);
    let count_reads = |scrub_lookup_bytes| {
        let store = Store::open(StoreConfig { scrub_lookup_bytes, cache_bytes: 0, ..machine.config.clone() }).unwrap();
        let previous_count = machine.platform.get_counts("fast").read_count;
        let step = store.scrub_entries(&mut Default::default(), u64::MAX).unwrap();
        (machine.platform.get_counts("fast").read_count - previous_count, step.damaged.len())
    };
    let [(full_count, 0), (sampled_count, 0)] = [u64::MAX, 1].map(count_reads) else { panic!("an entry is damaged") };
    assert!(sampled_count < full_count / 4, "{sampled_count} of {full_count} reads");

    let (mut store, mut bucket) = (machine.open_store(), ModelBucket::new(100));
    bucket.save(&mut store, &[BLOB_BYTES]);
    drop(store);
    let pattern = &bucket.entries[0].blob[..32];
    for (path, bytes) in machine.platform.read_files() {
        if let Some(offset) = bytes.windows(pattern.len()).position(|window| window == pattern) {
            machine.platform.corrupt_file(&path, |bytes| bytes[offset..][..pattern.len()].fill(0));
        }
    }
    assert_eq!(count_reads(1).1, 1);
}
