//! The store's handle: opening, closing, durability, boot history and metadata.

use std::io;
use std::ops::Bound;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::{self, JoinHandle};

use bucketlog_proof::random::generate_u64;
use bucketlog_proof::{BatchPosition, BucketId};
use bucketlog_protocol::StorageError;
use bucketlog_protocol::storage::JournalSequence;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::compaction::JournalCompactor;
use crate::directory::{Directory, Marker};
use crate::disks::Disks;
use crate::expiry::RetentionClock;
use crate::index::{KeyHasher, Tree};
use crate::journal::Journal;
use crate::journal::frame::RecordKind;
use crate::journal::segments::Segments;
use crate::journal::sync::SyncWorker;
use crate::maintenance::{Signal, draw_flush_percent};
use crate::pack::{PackCache, build_pack_cache};
use crate::progress::{build_input_error, clone_error};
use crate::record::{BootRecord, MetadataRecord};
use crate::recovery::{Recovery, recover_state};
use crate::runs::{CACHED_NODE_COUNT, RunNodeCache};
use crate::salvage::SalvageCopies;
use crate::state::State;
use crate::stripe::StripeSummary;
use crate::{Loss, OpenError, StoreConfig};

/// The most bytes of keys and values in one [`Store::write_metadata`] call.
const MAX_METADATA_WRITE_BYTES: usize = 16 << 20;

/// The free space that the first batches of a start need.
const MIN_START_BYTES: u64 = 1 << 20;

const SYNC_THREAD_NAME: &str = "store-sync";

/// A handle to a provider's disk. Clones share one journal, so each shard and each reader takes its own.
///
/// After a failed write or sync, or after damage to anything but an entry, the store refuses all writes. Closing it
/// and opening it again recovers what is intact.
#[derive(Clone)]
pub struct Store {
    pub(crate) shared: Arc<Shared>,
    workers: Arc<Workers>,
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
    /// The bytes that compaction has written since the store was opened.
    pub compacted_bytes: u64,
    pub unsynced_bytes: u64,
    pub index_bytes: u64,
    /// The free space of all disks at the last check.
    pub available_bytes: u64,
    /// Journal syncs since the store was opened.
    pub sync_count: u64,
    /// Reads that found a damaged entry since the store was opened.
    pub damaged_entry_count: u64,
    /// Pages of the index that were restored from their parity since the store was opened.
    pub repaired_index_page_count: u64,
}

impl Store {
    /// Returns true if no store has been created in `directory`, which need not exist.
    pub fn is_absent(directory: &Path) -> bool {
        matches!(directory.join("journal").try_exists(), Ok(false))
    }

    /// Returns true if a store has taken `directory` into use as an extra directory.
    pub fn is_extra_directory(directory: &Path) -> bool {
        directory.join(crate::disks::ID_FILE_NAME).exists()
    }

    /// Opens or creates the store, recovers it, and durably records a new boot. Blocks.
    pub fn open(config: StoreConfig) -> Result<Self, OpenError> {
        let directory = Directory::lock(&config.directory)?;
        let disks = Disks::check_directories(&config, &directory, directory.check_identity(&config)?)?;
        let segments = Segments::open(disks.journal_paths.clone())?;
        // This makes the last check that can refuse the directories, and the first change to them.
        let identity = directory.load_identity(&config, &segments)?;
        let has_removed_disk = disks.has_removed_disk();
        disks.save_list(&config, &directory, &identity)?;
        segments.remove_obsolete_files(&segments.directories()[..1])?;
        if !config.may_be_old_copy {
            segments.enable_extra_directories()?;
        }
        let (had_lost_state, earlier_lost_buckets) =
            (directory.has_marker(Marker::LostState)?, directory.list_lost_buckets()?);
        let Recovery { mut state, tree, end, truncated_buckets, gaps, .. } =
            recover_state(&config, &directory, &segments, &identity)?;
        if segments.has_disabled_directories()
            && !has_removed_disk
            && let Some(position) = segments.find_missing_end(&state.global.get_mut().summary.unreported_gaps)
        {
            // The missing records may return. If they do not, the next replay sets these markers again.
            let new_markers =
                (&directory.list_lost_buckets()? - &earlier_lost_buckets).into_iter().map(Marker::LostBucket);
            new_markers
                .chain((!had_lost_state).then_some(Marker::LostState))
                .try_for_each(|marker| directory.clear_marker(marker))?;
            // The later segments make `covers_position` true, so no other check would reveal an old copy.
            return Err(OpenError::IncompleteJournal { position });
        }
        // No confirmation can precede the boot record, so a journal that has left a full first disk continues elsewhere.
        if segments.find_start(end).and_then(|start| segments.get_directory_index(start)) > Some(0)
            && config.file_layer.get_available_bytes(&config.directory).is_ok_and(|bytes| bytes < MIN_START_BYTES)
        {
            segments.enable_extra_directories()?;
        }
        let get_alignment = |directory: &PathBuf| config.file_layer.get_write_alignment(directory);
        let alignments = segments.directories().iter().map(get_alignment).collect::<io::Result<Vec<_>>>()?;
        let journal = Journal::new(segments, identity, end, alignments.into_iter().max().unwrap_or(0));

        let global = state.global.get_mut();
        let is_unused = |boot_id: &u32| global.summary.boots.iter().all(|boot| boot.boot_id != *boot_id);
        let boot_id =
            std::iter::repeat_with(|| generate_u64() as u32).find(is_unused).expect("the iterator is infinite");
        let record = BootRecord { boot_id, previous_end: end, reported_gaps: global.summary.unreported_gaps.clone() };
        let mut appender = journal.start_append()?;
        appender.append_record(RecordKind::Boot, &record);
        global.apply_boot(&record);
        global.write_full_chunk(&mut appender);
        drop(appender);

        let shared = Arc::new(Shared::new(config, directory, journal, tree, state, boot_id)?);
        *shared.journal_compactor.first_disk_positions.lock() = end..end;
        shared.add_truncations(&truncated_buckets, end)?;
        shared.add_known_gaps(gaps)?;
        let store = Self { workers: Arc::new(Workers::start(&shared)?), shared };
        truncated_buckets.iter().try_for_each(|(bucket, _)| store.record_truncation(bucket))?;
        store.drop_damaged_pending()?;
        store.restore_lost_runs()?;
        store.sync_journal()?;
        store.shared.flush_signal.request_work();
        store.shared.compaction_signals.iter().for_each(Signal::request_work);
        store.shared.journal_compactor.signal.request_work();
        Ok(store)
    }

    /// Ends the effect of [`StoreConfig::may_be_old_copy`]: new segments can go to any disk, and compaction starts. Blocks.
    pub fn enable_extra_directories(&self) -> Result<(), StorageError> {
        let Shared { journal, journal_compactor, .. } = &*self.shared;
        if journal.segments.has_disabled_directories() {
            // A closed store must not remove a file.
            let _compaction_lock = journal_compactor.lock.lock();
            journal.progress.check_failure()?;
            journal.segments.enable_extra_directories()?;
            journal_compactor.first_disk_positions.lock().end = journal.get_end();
            journal_compactor.signal.request_work();
        }
        Ok(())
    }

    /// Returns true while [`StoreConfig::may_be_old_copy`] keeps the store from using an extra directory.
    pub fn has_disabled_directories(&self) -> bool {
        self.shared.journal.segments.has_disabled_directories()
    }

    /// Returns a store without threads, none of whose writes reaches the disk.
    pub(crate) fn open_unsynced(shared: Shared) -> Self {
        let shared = Arc::new(shared);
        Self { workers: Arc::new(Workers { shared: shared.clone(), threads: Mutex::default() }), shared }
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
            self.shared.journal.progress.check_failure()?;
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
        let state = self.shared.state.global.read();
        let boot = state.summary.boots.iter().rev().find(|boot| boot.boot_id == position.boot_id);
        let durable_sequence = self.shared.journal.progress.get_durable_sequence();
        boot.is_some_and(|boot| position.journal_sequence <= boot.end.unwrap_or(durable_sequence))
    }

    /// Returns true if durable records were lost since the last [`Self::acknowledge_lost_state`].
    pub fn has_lost_state(&self) -> bool {
        self.get_loss() != Loss::Buckets(Default::default())
    }

    /// Returns what was lost since the last [`Self::acknowledge_lost_state`].
    pub fn get_loss(&self) -> Loss {
        self.shared.loss.lock().clone()
    }

    /// Durably sets [`Self::has_lost_state`], for a loss that the provider has detected. Blocks.
    pub fn report_lost_state(&self) -> Result<(), StorageError> {
        self.shared.directory.set_marker(Marker::LostState)?;
        *self.shared.loss.lock() = Loss::Unknown;
        Ok(())
    }

    /// Durably adds `bucket` to [`Self::get_loss`]. Blocks.
    pub(crate) fn report_lost_bucket(&self, bucket: BucketId) -> Result<(), StorageError> {
        self.shared.directory.set_marker(Marker::LostBucket(bucket))?;
        if let Loss::Buckets(buckets) = &mut *self.shared.loss.lock() {
            buckets.insert(bucket);
        }
        Ok(())
    }

    /// Syncs the journal, then durably clears [`Self::has_lost_state`]. Blocks.
    pub fn acknowledge_lost_state(&self) -> Result<(), StorageError> {
        self.sync_journal()?;
        // Damage that is found while the store is open is attributed by the next start, so no new marker can appear.
        let directory = &self.shared.directory;
        let markers = directory.list_lost_buckets()?.into_iter().map(Marker::LostBucket);
        markers.chain([Marker::LostState]).try_for_each(|marker| directory.clear_marker(marker))?;
        *self.shared.loss.lock() = Loss::Buckets(Default::default());
        Ok(())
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
        StoreStatistics {
            bucket_count: sum_stripes(|summary| summary.bucket_count),
            pending_bucket_count: state.count_pending_buckets() as u64,
            entry_count: sum_stripes(|summary| summary.entry_count),
            blob_bytes: sum_stripes(|summary| summary.blob_bytes),
            live_blob_bytes: sum_stripes(|summary| summary.live_blob_bytes),
            journal_bytes: journal.get_end(),
            journal_file_bytes: journal.segments.count_bytes(journal.get_end()),
            compacted_bytes: self.shared.journal_compactor.written_bytes.load(Ordering::Relaxed),
            unsynced_bytes: journal.get_unsynced_bytes(),
            index_bytes: tree.get_disk_bytes(),
            available_bytes: journal.available_bytes.load(Ordering::Relaxed),
            sync_count: journal.sync_count.load(Ordering::Relaxed),
            damaged_entry_count: damaged_entry_count.load(Ordering::Relaxed),
            repaired_index_page_count: tree.count_repaired_pages(),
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
    /// For the index's first tier, and for its later tiers.
    pub compaction_signals: [Signal; 2],
    pub journal_compactor: JournalCompactor,
    pub is_compaction_behind: AtomicBool,
    pub damaged_entry_count: AtomicU64,
    pub salvage: SalvageCopies,
    directory: Directory,
    loss: Mutex<Loss>,
    boot_id: u32,
}

impl Shared {
    pub fn new(
        config: StoreConfig,
        directory: Directory,
        journal: Journal,
        tree: Tree,
        mut state: State,
        boot_id: u32,
    ) -> io::Result<Self> {
        Ok(Self {
            loss: Mutex::new(match directory.has_marker(Marker::LostState)? {
                true => Loss::Unknown,
                false => Loss::Buckets(directory.list_lost_buckets()?),
            }),
            hasher: state.stripes[0].get_mut().hasher,
            retention_clock: RetentionClock::new(&state.global.get_mut().summary),
            state,
            pack_cache: build_pack_cache(),
            run_nodes: RunNodeCache::new(CACHED_NODE_COUNT),
            flush_signal: Signal::default(),
            flush_percent: draw_flush_percent().into(),
            compaction_signals: Default::default(),
            journal_compactor: JournalCompactor::default(),
            is_compaction_behind: AtomicBool::new(false),
            damaged_entry_count: AtomicU64::new(0),
            salvage: SalvageCopies::default(),
            config,
            directory,
            journal,
            tree,
            boot_id,
        })
    }

    /// If `error` reports damage, stops the store and makes the next start rebuild the index. Returns `error`.
    pub fn handle_index_error(&self, error: StorageError) -> StorageError {
        self.handle_damage(error, &[Marker::RebuildIndex])
    }

    /// If `error` reports damage, sets `markers` for the next start and stops the store. Returns `error`.
    pub fn handle_damage(&self, error: StorageError, markers: &[Marker]) -> StorageError {
        if let StorageError::Damaged(reason) = &error {
            tracing::error!(reason, "the store is damaged and must be opened again");
            self.journal.set_failure(clone_error(&error));
            if let Err(error) = markers.iter().try_for_each(|&marker| self.directory.set_marker(marker)) {
                tracing::warn!(%error, "cannot record the damage for the next start");
            }
        }
        error
    }
}

/// The store's threads, which stop when the last handle is dropped.
struct Workers {
    shared: Arc<Shared>,
    threads: Mutex<Vec<JoinHandle<()>>>,
}

impl Workers {
    fn start(shared: &Arc<Shared>) -> io::Result<Self> {
        let workers = Self { shared: Arc::clone(shared), threads: Mutex::default() };
        workers.spawn(SYNC_THREAD_NAME, |shared| {
            let start_compaction = || shared.journal_compactor.signal.request_work();
            SyncWorker::run(&shared.journal, &shared.config, || shared.state.count_pending_buckets(), &start_compaction)
        })?;
        workers.spawn("store-flush", Shared::run_flushes)?;
        workers.spawn("store-compact", Shared::run_first_tier_compactions)?;
        workers.spawn("store-compact", Shared::run_later_tier_compactions)?;
        workers.spawn("store-reclaim", Shared::run_journal_compactions)?;
        Ok(workers)
    }

    fn spawn(&self, name: &'static str, run_worker: fn(&Shared)) -> io::Result<()> {
        let shared = Arc::clone(&self.shared);
        let thread = thread::Builder::new().name(name.into()).spawn(move || {
            if catch_unwind(AssertUnwindSafe(|| run_worker(&shared))).is_err() {
                let reason = format!("thread {name} panicked");
                if name == SYNC_THREAD_NAME {
                    shared.journal.set_failure(io::Error::other(reason).into());
                } else {
                    // If the cause is in the index's files, a plain restart would meet it again.
                    shared.handle_index_error(StorageError::Damaged(reason));
                }
            }
        })?;
        self.threads.lock().push(thread);
        Ok(())
    }

    fn stop(&self) {
        let mut threads = self.threads.lock();
        self.shared.flush_signal.request_stop();
        self.shared.compaction_signals.iter().for_each(Signal::request_stop);
        self.shared.journal_compactor.signal.request_stop();
        self.shared.journal.start_close();
        for thread in threads.drain(..) {
            // A worker catches its own panic.
            let _ = thread.join();
            // The sync thread is first. Once it has exited, the flush thread must not wait for it.
            self.shared.journal.set_failure(io::Error::other("the store is closed").into());
            self.shared.tree.start_close();
        }
        // A caller of `compact_journal` must not replace a file after the directory has been opened again.
        let _compaction_lock = self.shared.journal_compactor.lock.lock();
        self.shared.directory.unlock();
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        self.stop();
    }
}
