//! Runs the real store, on simulated disks, beside each provider's [in-memory one](crate::disk).
//!
//! Every write goes to both, and every read must give the same answer in both. At a power loss the real store decides which
//! unsynced records survive, and must then hold exactly that prefix.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::{NetworkId, PublicKey};
use bucketlog_protocol::Storage;
use bucketlog_protocol::storage::JournalSequence;
use bucketlog_store::platform::{Fault, SimulatedPlatform};
use bucketlog_store::{BackgroundTask, Store, StoreConfig};

use crate::random::Random;

pub(crate) const STORE_ERROR: &str = "the real store fails only at a power loss";
const DISK_NAMES: [&str; 2] = ["first", "second"];

thread_local! {
    /// Gives each new disk its seed, while [`with_real_stores`] runs.
    static SEEDS: RefCell<Option<Random>> = const { RefCell::new(None) };
    static MOVED_BYTES: Cell<u64> = const { Cell::new(0) };
}

/// Returns the bytes that this thread's real stores have moved to their bulk disks between power losses.
pub fn count_moved_bytes() -> u64 {
    MOVED_BYTES.get()
}

/// Calls `run_simulation`, and gives each provider that it creates a real store.
pub fn with_real_stores<T>(seed: u64, run_simulation: impl FnOnce() -> T) -> T {
    struct ResetGuard;
    impl Drop for ResetGuard {
        fn drop(&mut self) {
            SEEDS.set(None);
        }
    }
    SEEDS.set(Some(Random::from_seed(seed)));
    let _guard = ResetGuard;
    run_simulation()
}

pub(crate) struct RealStore {
    pub store: Store,
    platform: SimulatedPlatform,
    random: Random,
    /// The real sequence number of each record that the in-memory store has not synced.
    unsynced_ends: VecDeque<JournalSequence>,
}

impl RealStore {
    /// Returns an empty store if [`with_real_stores`] runs.
    pub fn create_if_enabled() -> Option<Self> {
        let seed = SEEDS.with_borrow_mut(|seeds| Some(seeds.as_mut()?.draw_below(u64::MAX)))?;
        let (platform, mut random) = (SimulatedPlatform::new(seed, &DISK_NAMES), Random::from_seed(seed));
        let store = open_store(&platform, &mut random).0;
        Some(Self { store, platform, random, unsynced_ends: VecDeque::new() })
    }

    /// Notes a record that ends at `end`, and may run background work.
    pub fn add_record(&mut self, end: JournalSequence) {
        self.unsynced_ends.push_back(end);
        self.platform.advance_time(Duration::from_millis(self.random.draw_below(200)));
        if self.random.draw_bool(0.05) {
            self.store.seal_anchor().expect(STORE_ERROR);
        }
        if self.random.draw_bool(0.3) {
            let previous_bytes = self.store.get_statistics().moved_bytes;
            self.store.run_task(self.random.draw_value(&BackgroundTask::ALL)).expect(STORE_ERROR);
            MOVED_BYTES.set(MOVED_BYTES.get() + self.store.get_statistics().moved_bytes - previous_bytes);
        }
    }

    /// Makes at least the oldest unsynced record durable.
    pub fn sync_record(&mut self) {
        if self.unsynced_ends.pop_front() > Some(self.store.get_durable_sequence()) {
            self.store.sync_journal().expect(STORE_ERROR);
        }
    }

    /// Cuts the power, often during a write, and restarts. Returns the number of unsynced records that have survived.
    pub fn lose_power(&mut self) -> u64 {
        self.platform
            .schedule_fault(self.platform.get_step_count() + self.random.draw_duration(100) - 1, Fault::PowerLoss);
        self.store.finish_tasks().ok();
        self.platform.clear_faults();
        self.platform.cut_power();
        if self.random.draw_bool(0.2) {
            self.platform.corrupt_file("/first/data/index/manifest".as_ref(), |bytes| bytes.fill(0));
        }
        let durable_sequence = self.store.get_durable_sequence();
        let (store, end) = open_store(&self.platform, &mut self.random);
        assert!(end >= durable_sequence, "the journal ends at {end}, but {durable_sequence} was durable");
        self.store = store;
        self.unsynced_ends.retain(|record_end| *record_end <= end);
        self.unsynced_ends.len() as u64
    }

    /// Requires that every record is durable.
    pub fn copy_files(&self) -> SimulatedPlatform {
        self.platform.copy_disks(0)
    }

    /// Restarts on a copy of `files`, or on empty disks.
    pub fn replace_files(&mut self, files: Option<&SimulatedPlatform>) {
        let seed = self.random.draw_below(u64::MAX);
        self.platform = files.map_or_else(|| SimulatedPlatform::new(seed, &DISK_NAMES), |files| files.copy_disks(seed));
        self.store = open_store(&self.platform, &mut self.random).0;
        self.unsynced_ends.clear();
    }
}

impl std::fmt::Debug for RealStore {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.store.fmt(formatter)
    }
}

/// Returns the store, with limits at which a short run flushes, compacts and expires, and where its journal has ended.
fn open_store(platform: &SimulatedPlatform, random: &mut Random) -> (Store, JournalSequence) {
    let store = Store::open_read_only(StoreConfig {
        extra_directories: vec!["/second".into()],
        cache_bytes: random.draw_value(&[0, 1 << 20]),
        segment_bytes: 64 << 10,
        move_window_bytes: 1,
        zero_fill_bytes: random.draw_value(&[0, 16 << 10]),
        memtable_bytes: random.draw_value(&[1 << 10, 16 << 10]),
        min_deleted_bytes: 100,
        min_garbage_bytes: 32 << 10,
        dispute_retention: Duration::from_secs(random.draw_value(&[1, 1000])),
        platform: Arc::new(platform.clone()),
        ..StoreConfig::new("/first/data", NetworkId([1; 32]), PublicKey([2; 32]))
    });
    let store = store.expect(STORE_ERROR);
    let end = store.get_durable_sequence();
    store.activate(false).expect(STORE_ERROR);
    assert!(!store.has_lost_state(), "the real store took a power loss for damage");
    (store, end)
}
