//! The implementations of the storage contract, and what the contract leaves to their environment.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bucketlog_proof::{NetworkId, PublicKey};
use bucketlog_protocol::Storage;
use bucketlog_sim::disk::SharedDisk;
use bucketlog_store::platform::{Fault, Interceptor, Platform, SimulatedPlatform, intercept_platform};
use bucketlog_store::{Store, StoreConfig};
use tempfile::TempDir;

pub trait Subject {
    type Storage: Storage;

    /// `seed` decides what a power loss keeps.
    fn create(seed: u64) -> Self;

    fn get_storage(&mut self) -> &mut Self::Storage;

    /// Lets requested syncs and background work advance.
    fn make_progress(&mut self);

    /// Restarts, with as little of the unsynced records as this subject can arrange.
    fn lose_power(&mut self, seed: u64);

    fn set_full(&mut self, is_full: bool);
}

impl Subject for SharedDisk {
    type Storage = Self;

    fn create(_seed: u64) -> Self {
        Self::default()
    }

    fn get_storage(&mut self) -> &mut Self {
        self
    }

    fn make_progress(&mut self) {
        let mut disk = self.0.borrow_mut();
        let sequence = disk.requested_sequence;
        disk.complete_sync(sequence);
    }

    fn lose_power(&mut self, seed: u64) {
        SharedDisk::lose_power(self, |unsynced_count| seed % (unsynced_count + 1));
    }

    fn set_full(&mut self, is_full: bool) {
        self.0.borrow_mut().is_full = is_full;
    }
}

/// Flushes and compacts after a few records.
fn open_store(platform: Arc<dyn Platform>, directory: &Path) -> Store {
    let config = StoreConfig::new(directory, NetworkId([1; 32]), PublicKey([2; 32]));
    Store::open(StoreConfig {
        memtable_bytes: 1 << 10,
        min_deleted_bytes: 32 << 10,
        min_garbage_bytes: 32 << 10,
        platform,
        ..config
    })
    .unwrap()
}

pub struct SimulatedStore(Store, SimulatedPlatform);

impl Subject for SimulatedStore {
    type Storage = Store;

    fn create(seed: u64) -> Self {
        let platform = SimulatedPlatform::new(seed, &["disk"]);
        Self(open_store(Arc::new(platform.clone()), "/disk".as_ref()), platform)
    }

    fn get_storage(&mut self) -> &mut Store {
        &mut self.0
    }

    fn make_progress(&mut self) {
        self.0.finish_tasks().unwrap();
    }

    fn lose_power(&mut self, seed: u64) {
        self.1.schedule_fault(self.1.get_step_count() + seed % 3, Fault::PowerLoss);
        self.0.finish_tasks().ok();
        self.1.clear_faults();
        self.1.cut_power();
        self.0 = open_store(Arc::new(self.1.clone()), "/disk".as_ref());
    }

    fn set_full(&mut self, is_full: bool) {
        self.1.set_free_bytes("disk", if is_full { 1 << 20 } else { 1 << 40 });
    }
}

#[derive(Clone, Debug)]
struct FreeSpace(Arc<AtomicU64>);

impl Interceptor for FreeSpace {
    fn get_available_bytes(&self, _directory: &Path) -> io::Result<u64> {
        Ok(self.0.load(Ordering::Relaxed))
    }
}

/// Runs its threads on real files, whose power cannot be cut.
pub struct NativeStore(Store, FreeSpace, TempDir);

impl Subject for NativeStore {
    type Storage = Store;

    fn create(_seed: u64) -> Self {
        let (space, directory) = (FreeSpace(Arc::new(u64::MAX.into())), TempDir::new().unwrap());
        Self(open_store(intercept_platform(space.clone()), directory.path()), space, directory)
    }

    fn get_storage(&mut self) -> &mut Store {
        &mut self.0
    }

    fn make_progress(&mut self) {
        std::thread::sleep(Duration::from_millis(2));
    }

    fn lose_power(&mut self, _seed: u64) {
        self.0.close();
        self.0 = open_store(intercept_platform(self.1.clone()), self.2.path());
    }

    fn set_full(&mut self, is_full: bool) {
        self.1.0.store(if is_full { 1 << 20 } else { u64::MAX }, Ordering::Relaxed);
    }
}
