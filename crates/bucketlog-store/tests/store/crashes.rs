//! One fault at each I/O step of seeded workloads, on simulated disks.

use std::path::Path;
use std::time::Duration;

use bucketlog_proof::{BatchPosition, NetworkId, PublicKey};
use bucketlog_protocol::{Storage, StorageError};
use bucketlog_store::platform::{Caching, Fault, Platform, SimulatedPlatform};
use bucketlog_store::{BackgroundTask, OpenError, Store, StoreConfig, is_disk_full};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::random_operations::Model;

pub const DISK_NAMES: [&str; 3] = ["first", "second", "third"];
const SCRATCH_INDEX: &str = "/first/data/index.temporary";
const OPERATION_COUNT: usize = 120;
const THREAD_COUNT: usize = 4;

/// Returns settings with which a few writes start segments, flushes, merges, moves and compactions.
pub fn build_config(platform: &SimulatedPlatform) -> StoreConfig {
    StoreConfig {
        extra_directories: vec!["/second".into(), "/third".into()],
        move_window_bytes: 64 << 10,
        segment_bytes: 48 << 10,
        zero_fill_bytes: 8 << 10,
        memtable_bytes: 2 << 10,
        min_deleted_bytes: 2 << 10,
        min_garbage_bytes: 16 << 10,
        platform: std::sync::Arc::new(platform.clone()),
        ..StoreConfig::new("/first/data", NetworkId([1; 32]), PublicKey([2; 32]))
    }
}

/// A workload, and what the store has promised during it.
struct Run {
    platform: SimulatedPlatform,
    random: StdRng,
    /// The state at the start, and after each operation.
    history: Vec<Model>,
    /// The last durable position of each start.
    positions: Vec<BatchPosition>,
    compacted_bytes: u64,
    moved_bytes: u64,
    /// True from a completed flush until the workload damages the index.
    has_index: bool,
}

impl Run {
    fn new(seed: u64) -> Self {
        let (platform, random) = (SimulatedPlatform::new(seed, &DISK_NAMES), StdRng::seed_from_u64(seed));
        Self {
            platform,
            random,
            history: vec![Model::new(3)],
            positions: Vec::new(),
            compacted_bytes: 0,
            moved_bytes: 0,
            has_index: false,
        }
    }

    /// Opens the store without consent, and requires a state that includes every durable write.
    fn open_store(&mut self) -> Result<(Store, Model), StorageError> {
        let convert_error = |error| if let OpenError::Storage(error) = error { error } else { panic!("{error}") };
        let store = Store::open_read_only(build_config(&self.platform)).map_err(convert_error)?;
        assert!(!store.has_lost_state(), "the fault was taken for damage");
        assert!(self.positions.iter().all(|position| store.covers_position(position)), "a durable position is lost");
        let is_rebuilt =
            store.get_statistics().index_bytes == 0 || self.platform.open_directory(SCRATCH_INDEX.as_ref()).is_ok();
        assert!(!(self.has_index && is_rebuilt), "the fault has destroyed the index");
        let recovered = self.history.iter().rev().find(|model| model.is_state_of(&store));
        let mut model = recovered.expect("the state must be a prefix that includes every durable write").clone();
        store.activate(false).map_err(convert_error)?;
        model.reset_sequences();
        self.history = vec![model.clone()];
        Ok((store, model))
    }

    /// Runs one process until its clean shutdown or its first error.
    fn run_process(&mut self, operation_count: usize) -> Result<(), StorageError> {
        let (mut store, mut model) = self.open_store()?;
        let result = (0..operation_count).try_for_each(|_| self.run_operation(&mut store, &mut model));
        self.compacted_bytes += store.get_statistics().compacted_bytes;
        self.moved_bytes += store.get_statistics().moved_bytes;
        self.has_index |= store.get_statistics().index_bytes > 0;
        store.close();
        let journal_sequence = store.get_durable_sequence();
        self.positions.push(BatchPosition { incarnation: 1, boot_id: store.boot_id(), journal_sequence });
        self.history.drain(..self.history.iter().rposition(|model| model.sequence <= journal_sequence).unwrap());
        result
    }

    fn run_operation(&mut self, store: &mut Store, model: &mut Model) -> Result<(), StorageError> {
        self.platform.advance_time(Duration::from_millis(100));
        let result = model.apply_with_deletions(store, &mut self.random);
        self.history.push(model.clone());
        let tasks = BackgroundTask::ALL.into_iter().filter(|_| self.random.random_bool(0.4));
        let mut results = [result].into_iter().chain(tasks.map(|task| store.run_task(task).map(drop)));
        // The store continues after a full disk.
        results.try_for_each(|result| match result {
            Err(StorageError::Io(error)) if is_disk_full(&error) && store.get_failure().is_none() => Ok(()),
            result => result,
        })
    }

    /// Runs a first start, a clean restart, a start after a power loss, and one that rebuilds the index.
    fn run_workload(&mut self) -> Result<(), StorageError> {
        self.run_process(OPERATION_COUNT / 2)?;
        self.run_process(OPERATION_COUNT / 3)?;
        self.platform.cut_power();
        self.run_process(OPERATION_COUNT / 12)?;
        self.platform.corrupt_file("/first/data/index/manifest".as_ref(), |bytes| bytes.fill(0));
        self.has_index = false;
        self.run_process(OPERATION_COUNT / 12)
    }

    /// Puts every second segment of the closed store on an extra disk, as releases up to 0.3 did.
    fn stripe_journal(&self) {
        let open_directory = |path: &str| self.platform.open_directory(path.as_ref()).unwrap();
        let write_file = |directory: &str, name: &str, bytes: &[u8]| {
            let directory = open_directory(directory);
            directory.remove_file(name).ok();
            let mut file = directory.create_file(name, Caching::Buffered).unwrap();
            file.write_at(bytes, 0).and_then(|()| file.sync()).and_then(|()| directory.sync()).unwrap();
        };
        let (files, journal) = (self.platform.read_files(), open_directory("/first/data/journal"));
        let disk_list = String::from_utf8_lossy(&files[Path::new("/first/data/disks")]).replace(" bulk", "");
        ["disks", "disks.copy"].into_iter().for_each(|name| write_file("/first/data", name, disk_list.as_bytes()));
        for name in ["/second", "/third"] {
            self.platform.create_directory(&Path::new(name).join("journal")).unwrap();
            open_directory(name).sync().unwrap();
        }
        let segments = files.iter().filter(|(path, _)| path.starts_with(journal.path()) && path.extension().is_some());
        for (path, bytes) in segments.rev().step_by(2) {
            let name = path.file_name().unwrap().to_str().unwrap();
            write_file("/second/journal", name, bytes);
            journal.remove_file(name).and_then(|()| journal.sync()).unwrap();
        }
    }

    fn count_striped_segments(&self) -> usize {
        self.platform.read_files().keys().filter(|path| path.starts_with("/second/journal")).count()
    }

    /// Runs a start on a journal that spans two disks, and one after a power loss.
    fn run_striped_workload(&mut self) -> Result<(), StorageError> {
        self.run_process(OPERATION_COUNT / 6)?;
        self.platform.cut_power();
        self.run_process(OPERATION_COUNT / 12)
    }

    /// Interrupts the recovery as well, and then compares every read with the model.
    fn verify_recovery(&mut self) {
        let fault = [Fault::PowerLoss, Fault::Kill][self.random.random_range(0..2)];
        self.platform.schedule_fault(self.platform.get_step_count() + self.random.random_range(0..60), fault);
        self.run_process(5).ok();
        self.platform.clear_faults();
        // Whatever the earlier processes left in the page cache can still be lost.
        self.platform.cut_power();
        let (store, mut model) = self.open_store().unwrap();
        model.verify(&store);
        store.finish_tasks().unwrap();
        model.verify(&store);
    }
}

/// `STORE_TEST_SEEDS` raises the number of workloads.
fn inject_at_each_step(fault: Fault) {
    let seed_count = std::env::var("STORE_TEST_SEEDS").map_or(1, |count| count.parse::<u64>().unwrap().div_ceil(16));
    for seed in (0..seed_count).map(|index| 4 * index + fault as u64) {
        let mut reference = Run::new(seed);
        reference.run_workload().unwrap();
        assert!(reference.compacted_bytes > 0, "seed {seed} compacted nothing");
        assert!(reference.moved_bytes > 0, "seed {seed} moved nothing");
        let step_count = reference.platform.get_step_count();
        println!("seed {seed}: {step_count} steps");
        let run_steps = |first_step| {
            for step in (first_step as u64..step_count).step_by(THREAD_COUNT) {
                let result = std::panic::catch_unwind(|| {
                    let mut run = Run::new(seed);
                    run.platform.schedule_fault(step, fault);
                    run.run_workload().ok();
                    assert!(run.platform.get_step_count() > step, "the run ended before its fault");
                    run.verify_recovery();
                });
                assert!(result.is_ok(), "seed {seed}, {fault:?} at step {step}");
            }
        };
        std::thread::scope(|scope| (0..THREAD_COUNT).for_each(|index| _ = scope.spawn(move || run_steps(index))));
    }
}

#[test]
fn power_loss_at_each_step_loses_no_durable_write() {
    inject_at_each_step(Fault::PowerLoss);
}

#[test]
fn kill_at_each_step_loses_no_durable_write() {
    inject_at_each_step(Fault::Kill);
}

#[test]
fn io_error_at_each_step_loses_no_durable_write() {
    inject_at_each_step(Fault::IoError);
}

#[test]
fn full_disk_at_each_step_loses_no_durable_write() {
    inject_at_each_step(Fault::DiskFull);
}

#[test]
fn fault_at_each_step_on_a_journal_that_spans_two_disks_loses_no_durable_write() {
    let inject_fault = |fault: Fault| {
        let (seed, mut original) = (fault as u64, Run::new(fault as u64));
        (0..3).for_each(|_| original.run_process(OPERATION_COUNT / 6).unwrap());
        original.stripe_journal();
        let copy_run = || Run {
            platform: original.platform.copy_disks(seed),
            random: StdRng::seed_from_u64(seed),
            history: original.history.clone(),
            positions: original.positions.clone(),
            ..original
        };
        let mut reference = copy_run();
        let first_step = reference.platform.get_step_count();
        reference.run_striped_workload().unwrap();
        assert!(reference.count_striped_segments() < original.count_striped_segments(), "no segment has returned");
        for step in first_step..reference.platform.get_step_count() {
            println!("{fault:?} at step {step}");
            let mut run = copy_run();
            run.platform.schedule_fault(step, fault);
            run.run_striped_workload().ok();
            assert!(run.platform.get_step_count() > step, "the run ended before its fault");
            run.verify_recovery();
        }
    };
    let faults = [Fault::PowerLoss, Fault::Kill, Fault::IoError, Fault::DiskFull];
    std::thread::scope(|scope| faults.into_iter().for_each(|fault| _ = scope.spawn(move || inject_fault(fault))));
}

#[test]
fn equal_seeds_write_equal_files() {
    let [first, second, other] = [7, 7, 8].map(|seed| {
        let mut run = Run::new(seed);
        run.run_workload().unwrap();
        run.platform.read_files()
    });
    assert!(first == second && first != other);
}
