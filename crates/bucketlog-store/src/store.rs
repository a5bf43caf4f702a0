//! The store's handle: opening, closing, durability, boot history and metadata.

use std::io;
use std::ops::Bound;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::{self, JoinHandle};

use bucketlog_proof::{BatchPosition, BucketId};
use bucketlog_protocol::StorageError;
use bucketlog_protocol::storage::JournalSequence;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::bulk::Bulk;
use crate::compaction::JournalCompactor;
use crate::damage::Damage;
use crate::directory::{DataDirectory, Marker};
use crate::expiry::RetentionClock;
use crate::footers::writer::FooterWriter;
use crate::index::{KeyHasher, Memtable, MergeBacklog, Tree};
use crate::journal::Journal;
use crate::journal::frame::RecordKind;
use crate::maintenance::{Signal, draw_flush_percent};
use crate::pack::{PackCache, build_pack_cache};
use crate::progress::{build_input_error, clone_error};
use crate::record::MetadataRecord;
use crate::runs::{CACHED_NODE_COUNT, RunNodeCache};
use crate::salvage::SalvageCopies;
use crate::startup::Activation;
use crate::state::State;
use crate::stripe::StripeSummary;
use crate::{Loss, StoreConfig};

/// The most bytes of keys and values in one [`Store::write_metadata`] call.
const MAX_METADATA_WRITE_BYTES: usize = 16 << 20;

const SYNC_THREAD_NAME: &str = "store-sync";

/// A handle to a provider's disk. Clones share one journal, so each shard and each reader takes its own.
///
/// After a failed write or sync, or after damage to anything but an entry, the store refuses all writes. Closing it
/// and opening it again recovers what is intact.
#[derive(Clone)]
pub struct Store {
    pub(crate) shared: Arc<Shared>,
    pub(crate) workers: Arc<Workers>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoreStatistics {
    pub bucket_count: u64,
    pub pending_bucket_count: u64,
    pub entry_count: u64,
    /// The total length of all entries' blobs, deleted ones included.
    pub blob_bytes: u64,
    /// The sum of the checkpoints' `live_byte_count`.
    pub live_blob_bytes: u64,
    /// The bytes that were ever appended to the journal.
    pub journal_bytes: u64,
    /// The length of the journal's files.
    pub journal_file_bytes: u64,
    /// The length of the files on bulk disks.
    pub bulk_file_bytes: u64,
    /// The bytes that moves have written to bulk disks since the store was opened.
    pub moved_bytes: u64,
    /// The bytes that compaction has written since the store was opened.
    pub compacted_bytes: u64,
    pub unsynced_bytes: u64,
    /// The bytes that were appended to the journal since the index's last flush began.
    pub unflushed_journal_bytes: u64,
    pub index_bytes: u64,
    /// Each run costs a lookup one probe.
    pub index_run_count: u64,
    /// The merges of the index that are due, but do not fit on the disk.
    pub deferred_merge_count: u64,
    /// The free space of all disks at the last check.
    pub available_bytes: u64,
    /// Journal syncs since the store was opened.
    pub sync_count: u64,
    /// Reads that found a damaged entry since the store was opened.
    pub damaged_entry_count: u64,
    /// Pages of the index that were restored from their parity since the store was opened.
    pub repaired_index_page_count: u64,
    /// The packed entries that were hashed for reads since the store was opened.
    pub unpacked_entry_count: u64,
}

impl Store {
    /// Returns a store without threads. Without `activation`, none of its writes ever reaches the disk.
    pub(crate) fn new(shared: Shared, activation: Option<Activation>) -> Self {
        let (shared, activation) = (Arc::new(shared), Mutex::new(activation));
        Self { workers: Arc::new(Workers { shared: shared.clone(), activation, threads: Mutex::default() }), shared }
    }

    /// Syncs the journal, stops the store's threads and releases the directory. Blocks. Remaining clones can no
    /// longer write. Dropping the last clone has the same effect.
    pub fn close(&self) {
        self.workers.stop();
    }

    /// Returns the error that stopped the store, if any.
    pub fn get_failure(&self) -> Option<StorageError> {
        self.shared.journal.progress.check_failure().err()
    }

    /// Waits until the store fails or is closed.
    pub async fn wait_for_failure(&self) -> StorageError {
        self.shared.journal.progress.wait_for_failure().await
    }

    /// Returns a channel that holds the durable sequence number. It is also notified when the store fails.
    pub fn subscribe_durable(&self) -> watch::Receiver<JournalSequence> {
        self.shared.journal.progress.subscribe_durable()
    }

    /// Requests a sync, and waits until `sequence` is durable.
    pub async fn wait_until_durable(&self, sequence: JournalSequence) -> Result<(), StorageError> {
        let mut receiver = self.subscribe_durable();
        self.shared.journal.request_sync(sequence);
        while *receiver.borrow_and_update() < sequence {
            self.shared.journal.check_active()?;
            // `self` owns the sender, so the channel cannot close.
            let _ = receiver.changed().await;
        }
        Ok(())
    }

    /// Makes every record that has been written durable. Blocks.
    pub fn sync_journal(&self) -> Result<(), StorageError> {
        self.shared.journal.block_until_durable(self.shared.journal.get_end())
    }

    /// Returns the random ID of this start.
    pub fn boot_id(&self) -> u32 {
        self.shared.boot_id
    }

    /// Returns true if the journal reaches as far as it did when a batch was signed at `position`. The incarnation
    /// is not compared, and damage before the end is reported by [`Self::has_lost_state`] instead.
    pub fn covers_position(&self, position: &BatchPosition) -> bool {
        self.shared.covers_sequence(position.boot_id, position.journal_sequence)
    }

    /// Returns true if durable records were lost since the last [`Self::acknowledge_lost_state`].
    pub fn has_lost_state(&self) -> bool {
        self.get_loss() != Loss::Buckets(Default::default())
    }

    /// Returns what was lost since the last [`Self::acknowledge_lost_state`].
    pub fn get_loss(&self) -> Loss {
        self.shared.directory.get_loss()
    }

    /// Sets [`Self::has_lost_state`], for a loss that the provider has detected. It is durable if the store is active. Blocks.
    pub fn report_lost_state(&self) -> Result<(), StorageError> {
        // The loss may be that of a directory that a mount has hidden since.
        self.check_directories().map_err(io::Error::other)?;
        Ok(self.shared.directory.set_marker(Marker::LostState)?)
    }

    /// Durably requests a check of the whole journal, then durably clears [`Self::has_lost_state`]. Blocks.
    pub fn acknowledge_lost_state(&self) -> Result<(), StorageError> {
        self.shared.request_full_check()?;
        self.sync_journal()?;
        // Damage that is found while the store is open is attributed by the next start, so no new marker can appear.
        Ok(self.shared.directory.clear_markers(|marker| matches!(marker, Marker::LostState | Marker::LostBucket(_)))?)
    }

    /// Sets or, with `None`, deletes keys atomically, in order with all other records. All metadata stays in memory.
    pub fn write_metadata(&self, changes: &[(&str, Option<&[u8]>)]) -> Result<JournalSequence, StorageError> {
        let byte_count = borsh::object_length(changes)?;
        if byte_count > MAX_METADATA_WRITE_BYTES {
            let message = format!("metadata write of {byte_count} bytes exceeds {MAX_METADATA_WRITE_BYTES}");
            return Err(build_input_error(message));
        }
        let record: MetadataRecord = changes.iter().map(|&(key, value)| (key.into(), value.map(Vec::from))).collect();
        let mut state = self.shared.state.global.write();
        let location = self.shared.journal.start_append()?.append_record(RecordKind::Metadata, &record);
        state.apply_metadata(record);
        self.shared.schedule_flush(0);
        Ok(location.get_end())
    }

    pub fn get_metadata(&self, key: &str) -> Option<Vec<u8>> {
        self.shared.state.global.read().summary.metadata.get(key).cloned()
    }

    /// Lists the keys that start with `prefix`, in order, with their values.
    pub fn list_metadata(&self, prefix: &str) -> Vec<(String, Vec<u8>)> {
        let state = self.shared.state.global.read();
        let rows = state.summary.metadata.range::<str, _>((Bound::Included(prefix), Bound::Unbounded));
        rows.take_while(|(key, _)| key.starts_with(prefix)).map(|(key, value)| (key.clone(), value.clone())).collect()
    }

    pub fn list_pending_buckets(&self) -> Vec<BucketId> {
        let mut buckets = Vec::new();
        self.shared.state.stripes.iter().for_each(|stripe| buckets.extend(stripe.read().summary.pending.keys()));
        buckets
    }

    pub fn get_statistics(&self) -> StoreStatistics {
        let Shared { journal, tree, state, damaged_entry_count, .. } = &*self.shared;
        let sum_stripes = |get_count: fn(&StripeSummary) -> u64| {
            state.stripes.iter().map(|stripe| get_count(&stripe.read().summary)).sum()
        };
        let backlog = *self.shared.merge_backlog.lock();
        StoreStatistics {
            bucket_count: sum_stripes(|summary| summary.bucket_count),
            pending_bucket_count: state.count_pending_buckets() as u64,
            entry_count: sum_stripes(|summary| summary.entry_count),
            blob_bytes: sum_stripes(|summary| summary.blob_bytes),
            live_blob_bytes: sum_stripes(|summary| summary.live_blob_bytes),
            journal_bytes: journal.get_end(),
            journal_file_bytes: journal.segments.count_bytes(journal.get_end()),
            compacted_bytes: self.shared.journal_compactor.written_bytes.load(Ordering::Relaxed),
            bulk_file_bytes: state.bulk.read().get_file_bytes(),
            moved_bytes: self.shared.bulk.moved_bytes.load(Ordering::Relaxed),
            unsynced_bytes: journal.get_unsynced_bytes(),
            unflushed_journal_bytes: journal.get_end().saturating_sub(state.snapshot_position.load(Ordering::Relaxed)),
            index_bytes: tree.get_disk_bytes(),
            index_run_count: backlog.run_count as u64,
            deferred_merge_count: backlog.deferred_count as u64,
            available_bytes: journal
                .available_bytes
                .load(Ordering::Relaxed)
                .saturating_add(self.shared.bulk.sum_available_bytes()),
            sync_count: journal.sync_count.load(Ordering::Relaxed),
            damaged_entry_count: damaged_entry_count.load(Ordering::Relaxed),
            repaired_index_page_count: tree.count_repaired_pages(),
            unpacked_entry_count: self.shared.pack_cache.count_unpacked_entries(),
        }
    }
}

impl std::fmt::Debug for Store {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Store").field("directory", &self.shared.config.directory).finish_non_exhaustive()
    }
}

/// What the handles and the store's threads share.
pub(crate) struct Shared {
    pub config: StoreConfig,
    pub journal: Journal,
    pub tree: Tree,
    pub retention_clock: RetentionClock,
    pub hasher: KeyHasher,
    pub state: State,
    pub pack_cache: PackCache,
    pub run_nodes: RunNodeCache,
    pub flush_signal: Signal,
    pub flush_percent: AtomicU64,
    /// Those of the running flush, or of one that found the disk full.
    pub frozen_memtables: Mutex<Option<Vec<Arc<Memtable>>>>,
    /// For the index's first tier, and for its later tiers.
    pub compaction_signals: [Signal; 2],
    pub journal_compactor: JournalCompactor,
    pub bulk: Bulk,
    pub merge_backlog: Mutex<MergeBacklog>,
    pub is_compaction_behind: AtomicBool,
    /// True while the index has too many runs, and no space to merge them. Deletions continue, since they free space.
    pub lacks_merge_space: AtomicBool,
    pub damaged_entry_count: AtomicU64,
    pub damage: Damage,
    pub footer_writer: FooterWriter,
    pub salvage: SalvageCopies,
    pub directory: Arc<DataDirectory>,
    pub boot_id: u32,
}

impl Shared {
    pub fn new(
        config: StoreConfig,
        directory: Arc<DataDirectory>,
        journal: Journal,
        tree: Tree,
        mut state: State,
        boot_id: u32,
    ) -> Self {
        Self {
            hasher: state.stripes[0].get_mut().hasher,
            retention_clock: RetentionClock::new(config.platform.clone(), &state.global.get_mut().summary),
            state,
            pack_cache: build_pack_cache(),
            run_nodes: RunNodeCache::new(CACHED_NODE_COUNT),
            flush_signal: Signal::default(),
            flush_percent: draw_flush_percent(&config).into(),
            frozen_memtables: Mutex::default(),
            compaction_signals: Default::default(),
            journal_compactor: JournalCompactor::new(&config),
            bulk: Bulk::new(&config, journal.segments.disks()),
            merge_backlog: Mutex::default(),
            is_compaction_behind: AtomicBool::new(false),
            lacks_merge_space: AtomicBool::new(false),
            damaged_entry_count: AtomicU64::new(0),
            damage: Damage::default(),
            footer_writer: FooterWriter::new(journal.progress.get_durable_sequence()),
            salvage: SalvageCopies::default(),
            config,
            directory,
            journal,
            tree,
            boot_id,
        }
    }

    /// Returns true if the journal has all records of the boot with `boot_id` up to `sequence`.
    pub fn covers_sequence(&self, boot_id: u32, sequence: JournalSequence) -> bool {
        let state = self.state.global.read();
        let boot = state.summary.boots.iter().rev().find(|boot| boot.boot_id == boot_id);
        boot.is_some_and(|boot| sequence <= boot.end.unwrap_or(self.journal.progress.get_durable_sequence()))
    }

    /// If `error` reports damage, stops the store and makes the next start rebuild the index. Returns `error`.
    pub fn handle_index_error(&self, error: StorageError) -> StorageError {
        self.handle_damage(error, DataDirectory::report_damaged_index)
    }

    /// If `error` reports damage, stops the store and calls `set_markers` for the next start. Returns `error`.
    pub fn handle_damage(
        &self,
        error: StorageError,
        set_markers: impl FnOnce(&DataDirectory) -> io::Result<()>,
    ) -> StorageError {
        if let StorageError::Damaged(reason) = &error {
            tracing::error!(reason, "the store is damaged and must be opened again");
            self.journal.set_failure(clone_error(&error));
            if let Err(error) = set_markers(&self.directory) {
                tracing::warn!(%error, "cannot record the damage for the next start");
            }
        }
        error
    }
}

/// The store's threads, which stop when the last handle is dropped.
pub(crate) struct Workers {
    shared: Arc<Shared>,
    /// Present while the store is read-only. It is locked while the threads start or stop.
    pub activation: Mutex<Option<Activation>>,
    threads: Mutex<Vec<JoinHandle<()>>>,
}

impl Workers {
    pub fn start(&self) -> io::Result<()> {
        let Shared { config, journal, .. } = &*self.shared;
        journal.start_sync_worker(config);
        if !config.platform.has_threads() {
            return Ok(());
        }
        self.spawn(SYNC_THREAD_NAME, |shared| {
            let start_compaction = || shared.journal_compactor.signal.request_work();
            shared.journal.run_syncs(|| shared.state.count_pending_buckets(), start_compaction)
        })?;
        self.shared.flush_signal.request_work();
        self.shared.compaction_signals.iter().for_each(Signal::request_work);
        self.shared.journal_compactor.signal.request_work();
        self.spawn("store-flush", Shared::run_flushes)?;
        self.spawn("store-compact", Shared::run_first_tier_compactions)?;
        self.spawn("store-compact", Shared::run_later_tier_compactions)?;
        self.spawn("store-reclaim", Shared::run_journal_compactions)?;
        self.spawn("store-move", Shared::run_moves)?;
        for disk_index in 0..self.shared.bulk.disks.len() {
            // It is never joined, because its disk may hang.
            self.start_thread("store-bulk", move |shared| shared.run_disk_worker(disk_index))?;
        }
        Ok(())
    }

    fn spawn(&self, name: &'static str, run_worker: fn(&Shared)) -> io::Result<()> {
        self.start_thread(name, run_worker).map(|thread| self.threads.lock().push(thread))
    }

    fn start_thread(
        &self,
        name: &'static str,
        run_worker: impl FnOnce(&Shared) + Send + 'static,
    ) -> io::Result<JoinHandle<()>> {
        let shared = Arc::clone(&self.shared);
        thread::Builder::new().name(name.into()).spawn(move || {
            if catch_unwind(AssertUnwindSafe(|| run_worker(&shared))).is_err() {
                let reason = format!("thread {name} panicked");
                if name == SYNC_THREAD_NAME {
                    shared.journal.set_failure(io::Error::other(reason).into());
                } else {
                    // If the cause is in the index's files, a plain restart would meet it again.
                    shared.handle_index_error(StorageError::Damaged(reason));
                }
            }
        })
    }

    fn stop(&self) {
        let _activation = self.activation.lock();
        let mut threads = self.threads.lock();
        self.shared.flush_signal.request_stop();
        self.shared.compaction_signals.iter().for_each(Signal::request_stop);
        self.shared.journal_compactor.signal.request_stop();
        self.shared.bulk.request_stop();
        self.shared.journal.start_close();
        while !self.shared.config.platform.has_threads() && matches!(self.shared.journal.run_sync_step(), Ok(true)) {}
        // A worker catches its own panic.
        let mut join_results = threads.drain(..).map(JoinHandle::join);
        // The sync thread is first. Once it has exited, the flush thread must not wait for it.
        join_results.next();
        self.shared.journal.segments.parity.close_file();
        self.shared.journal.set_failure(io::Error::other("the store is closed").into());
        self.shared.tree.start_close();
        join_results.for_each(drop);
        // A caller of `compact_journal` must not replace a file after the directory has been opened again.
        let _compaction_lock = self.shared.journal_compactor.lock.lock();
        let _check_lock = self.shared.damage.check_lock.lock();
        self.shared.bulk.wait_for_steps();
        self.shared.directory.unlock();
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        self.stop();
    }
}
