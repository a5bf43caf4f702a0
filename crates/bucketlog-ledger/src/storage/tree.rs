//! The state machine's store on disk: an LSM tree without a journal, because the Raft log serves as one.
//!
//! Writes go to a memtable. Sealing it between two log entries and flushing it is a Raft snapshot. Each installed
//! snapshot is a new tree in its own numbered directory, and the file `current` names the tree in use.

mod throttle;

use std::collections::VecDeque;
use std::fs;
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bucketlog_fs::{replace_locked_file, sync_directory};
use bucketlog_proof::encode;
use bucketlog_proof::random::generate_u64;
use lsm_tree::compaction::Leveled;
use lsm_tree::config::{CompressionPolicy, PinningPolicy};
use lsm_tree::{AbstractTree, AnyTree, Cache, CompressionType, Guard, SeqNo, SequenceNumberCounter};
use parking_lot::Mutex;

use self::throttle::{CompactionThrottle, ThrottleGuard};
use super::Monitor;
use super::files::{allow_missing, append_frame, list_numbered_files, read_frame};
use super::tree_verification::verify_tree;
use crate::raft::roster::LoggedRoster;
use crate::raft::types::LogId;
use crate::state::{RowVisitor, Store, StoreError};

const CURRENT_NAME: &str = "current";
/// The key of the last applied entry's ID. No table of the state machine has the prefix 0.
const APPLIED_KEY: &[u8] = &[0];
/// The key of the last applied roster.
const ROSTER_KEY: &[u8] = &[0, 0];
/// Precedes the keys of each leader's first entry, in descending order of index. Releases up to 0.4 wrote none.
const TERM_PREFIX: [u8; 2] = [0, 1];
/// Compaction is not throttled while level 0 has this many runs, each of which costs a read one filter probe.
const MAX_THROTTLED_RUN_COUNT: usize = 16;
/// A flush waits for compaction while level 0 has this many runs. lsm-tree stores their count in one byte, and cannot
/// reopen a tree with more than 255.
const MAX_RUN_COUNT: usize = 128;
const COMPACTION_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Each table is synced as a whole, which delays the other syncs on its disk.
const TABLE_BYTES: u64 = 16 << 20;
/// Level 0 is merged at this many tables. Level 1 holds as many.
const LEVEL_0_TABLE_COUNT: u8 = 16;

/// A key and its value.
pub type Row = (Vec<u8>, Vec<u8>);

/// The directory of all trees.
#[derive(Clone)]
pub struct TreeDirectory {
    pub path: PathBuf,
    pub cache: Arc<Cache>,
    pub monitor: Monitor,
}

/// A handle to one tree. Clones see each other's writes at once, unless they come from [`Self::pin_rows`].
///
/// lsm-tree syncs each new version under a lock that even queries of sizes take, so those too belong on a blocking thread.
#[derive(Clone)]
pub struct TreeStore {
    shared: Arc<Tree>,
    /// Reads ignore the writes from this sequence number on.
    pinned_sequence: Option<Arc<SeqNo>>,
}

struct Tree {
    tree: AnyTree,
    sequence: SequenceNumberCounter,
    throttle: CompactionThrottle,
    /// The `pinned_sequence` of each handle that has one, in ascending order.
    pins: Mutex<VecDeque<Weak<SeqNo>>>,
    files: TreeFiles,
}

/// Deletes a tree's files, after the tree has closed, unless the tree is current.
struct TreeFiles {
    directory: TreeDirectory,
    number: u64,
    is_current: AtomicBool,
}

/// Reads all rows as they were when the cursor was created.
pub struct RowCursor {
    /// The lock only makes the cursor `Sync`, which openraft requires.
    rows: Mutex<Box<dyn Iterator<Item = lsm_tree::Result<lsm_tree::KvPair>> + Send>>,
    _store: TreeStore,
}

impl TreeDirectory {
    /// Opens and verifies the current tree, or creates an empty one.
    pub fn open_current_tree(&self) -> Result<TreeStore, StoreError> {
        Ok(match allow_missing(fs::read(self.path.join(CURRENT_NAME)))? {
            Some(bytes) => {
                let (number, _) = read_frame::<u64>(&bytes).ok_or_else(|| {
                    StoreError::Corrupt(format!("invalid file {CURRENT_NAME} in {}", self.path.display()))
                })?;
                verify_tree(&self.path.join(number.to_string()))?;
                self.open_tree(number, true)?
            }
            None => {
                let store = self.create_tree()?;
                store.make_current()?;
                store
            }
        })
    }

    /// Creates an empty tree, which is deleted on drop unless [`TreeStore::make_current`] is called.
    pub fn create_tree(&self) -> Result<TreeStore, StoreError> {
        self.open_tree(generate_u64(), false)
    }

    fn open_tree(&self, number: u64, is_current: bool) -> Result<TreeStore, StoreError> {
        // lsm-tree panics if the working directory has been deleted, even when its path is absolute.
        if std::env::current_dir().is_err() {
            std::env::set_current_dir("/")?;
        }
        let files = TreeFiles { directory: self.clone(), number, is_current: is_current.into() };
        let (sequence, throttle) = (SequenceNumberCounter::default(), CompactionThrottle::default());
        let tree = lsm_tree::Config::new(files.get_path(), sequence.clone(), SequenceNumberCounter::default())
            .use_cache(self.cache.clone())
            .with_compaction_filter_factory(Some(Arc::new(throttle.clone())))
            .data_block_compression_policy(CompressionPolicy::all(CompressionType::None))
            // Unpartitioned filters and indexes are too large for a cache shard, so they are pinned.
            .filter_block_pinning_policy(PinningPolicy::new([true, true, true, false]))
            .index_block_pinning_policy(PinningPolicy::new([true, true, true, false]))
            .open()?;
        sequence.set(tree.get_highest_seqno().map_or(1, |highest| highest + 1));
        Ok(TreeStore {
            shared: Arc::new(Tree { tree, sequence, throttle, pins: Mutex::default(), files }),
            pinned_sequence: None,
        })
    }
}

impl TreeStore {
    pub fn get_applied_id(&self) -> Result<LogId, StoreError> {
        let decode_id = |bytes: Vec<u8>| bucketlog_proof::decode(&bytes);
        let id = self.get(APPLIED_KEY)?.map(decode_id).transpose();
        Ok(id.map_err(|error| StoreError::Corrupt(error.to_string()))?.unwrap_or_default())
    }

    /// Returns `None` if the ledger still has the genesis file's roster.
    pub fn get_roster(&self) -> Result<Option<LoggedRoster>, StoreError> {
        let roster = self.get(ROSTER_KEY)?.map(|bytes| bucketlog_proof::decode(&bytes));
        roster.transpose().map_err(|error| StoreError::Corrupt(error.to_string()))
    }

    pub fn put_roster(&self, roster: &LoggedRoster) {
        self.write_row(ROSTER_KEY, Some(&encode(roster)));
    }

    /// Records that `id` is the first entry of its leader.
    pub fn put_term_start(&self, id: LogId) {
        self.write_row(&encode_term_key(id.index), Some(&encode(&id)));
    }

    /// Returns true if another leader's entry was applied at the index of `id`, which must not exceed the applied index.
    pub fn has_replaced_entry(&self, id: LogId) -> Result<bool, StoreError> {
        let mut is_replaced = false;
        self.scan(&encode_term_key(id.index), &encode_term_key(0), &mut |_, value| {
            let start: LogId =
                bucketlog_proof::decode(value).map_err(|error| StoreError::Corrupt(error.to_string()))?;
            is_replaced = !start.has_same_leader(id);
            Ok(std::ops::ControlFlow::Break(()))
        })?;
        Ok(is_replaced)
    }

    pub fn get_monitor(&self) -> &Monitor {
        &self.shared.files.directory.monitor
    }

    pub fn put_applied_id(&self, id: LogId) {
        self.write_row(APPLIED_KEY, Some(&encode(&id)));
    }

    /// `None` deletes the row. Threads may write different rows at once.
    pub fn write_row(&self, key: &[u8], value: Option<&[u8]>) {
        match value {
            Some(value) => self.shared.tree.insert(key, value, self.shared.sequence.next()),
            None => self.shared.tree.remove(key, self.shared.sequence.next()),
        };
    }

    /// Returns a handle that keeps reading the current rows. No command may be in progress.
    pub fn pin_rows(&self) -> Self {
        let mut pins = self.shared.pins.lock();
        while pins.pop_front_if(|pin| pin.strong_count() == 0).is_some() {}
        let sequence = Arc::new(self.shared.sequence.get());
        pins.push_back(Arc::downgrade(&sequence));
        Self { shared: self.shared.clone(), pinned_sequence: Some(sequence) }
    }

    /// Returns the size of the writes since the last [`Self::seal_memtable`].
    pub fn get_memtable_bytes(&self) -> u64 {
        self.shared.tree.active_memtable().size()
    }

    /// Selects the writes so far for the next [`Self::flush_memtables`]. No command may be in progress.
    pub fn seal_memtable(&self) {
        self.shared.tree.rotate_memtable();
    }

    /// Makes the sealed memtables durable, atomically.
    pub fn flush_memtables(&self) -> Result<(), StoreError> {
        while self.shared.tree.l0_run_count() >= MAX_RUN_COUNT {
            if !self.compact_tables()? {
                std::thread::sleep(COMPACTION_POLL_INTERVAL);
            }
        }
        self.shared.tree.flush(&self.shared.tree.get_flush_lock(), self.get_lowest_read_sequence())?;
        if self.is_compaction_behind() {
            self.shared.throttle.set_enabled(false);
        }
        Ok(())
    }

    /// Throttles compaction until the guard is dropped, the tree is retired, or compaction falls behind.
    pub fn throttle_compaction(&self) -> ThrottleGuard {
        self.shared.throttle.set_enabled(!self.is_compaction_behind());
        ThrottleGuard(self.shared.throttle.clone())
    }

    fn is_compaction_behind(&self) -> bool {
        self.shared.tree.l0_run_count() >= MAX_THROTTLED_RUN_COUNT
    }

    /// Runs one compaction step, and returns false if there was nothing to do.
    pub fn compact_tables(&self) -> Result<bool, StoreError> {
        let version_id = self.shared.tree.current_version().id();
        let strategy = Leveled::default().with_l0_threshold(LEVEL_0_TABLE_COUNT).with_table_target_size(TABLE_BYTES);
        self.shared.tree.compact(Arc::new(strategy), self.get_lowest_read_sequence())?;
        Ok(self.shared.tree.current_version().id() != version_id)
    }

    /// Returns a cursor over the current rows. No command may be in progress.
    pub fn create_cursor(&self) -> RowCursor {
        let rows = self.shared.tree.iter(self.shared.sequence.get(), None).map(Guard::into_inner);
        RowCursor { rows: Mutex::new(Box::new(rows)), _store: self.clone() }
    }

    /// Durably adds `rows`, whose keys must be strictly increasing.
    pub fn ingest_rows(&self, rows: Vec<Row>) -> Result<(), StoreError> {
        let mut ingestion = self.shared.tree.ingestion()?;
        rows.into_iter().try_for_each(|(key, value)| ingestion.write(key, value))?;
        Ok(ingestion.finish()?)
    }

    /// Durably selects this tree as the one to open after a restart.
    pub fn make_current(&self) -> io::Result<()> {
        let TreeFiles { directory, number, is_current } = &self.shared.files;
        sync_directory(&directory.path)?;
        // If the replacement fails, either tree may be current, so both are kept.
        is_current.store(true, Ordering::Relaxed);
        let mut frame = Vec::new();
        append_frame(&mut frame, number);
        replace_locked_file(&directory.path.join(CURRENT_NAME), |mut file| file.write_all(&frame)).map(drop)
    }

    /// Deletes the trees that an earlier process left beside this one.
    pub fn delete_other_trees(&self) -> io::Result<()> {
        let TreeFiles { directory, number, .. } = &self.shared.files;
        let mut others = list_numbered_files(&directory.path)?.into_iter().filter(|other| other != number);
        others.try_for_each(|other| fs::remove_dir_all(directory.path.join(other.to_string())))
    }

    /// Deletes this tree once its last handle is dropped.
    pub fn retire(&self) {
        self.shared.throttle.set_enabled(false);
        self.shared.files.is_current.store(false, Ordering::Relaxed);
    }

    fn get_read_sequence(&self) -> SeqNo {
        self.pinned_sequence.as_deref().copied().unwrap_or(SeqNo::MAX)
    }

    /// Returns the watermark of a flush or compaction. lsm-tree panics on a read below an earlier watermark.
    fn get_lowest_read_sequence(&self) -> SeqNo {
        let pins = self.shared.pins.lock();
        pins.iter().find_map(Weak::upgrade).map_or_else(|| self.shared.sequence.get(), |sequence| *sequence)
    }
}

fn encode_term_key(index: u64) -> Vec<u8> {
    encode(&(TERM_PREFIX, (!index).to_be_bytes()))
}

impl Store for TreeStore {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(self.shared.tree.get(key, self.get_read_sequence())?.map(|value| value.to_vec()))
    }

    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.write_row(key, Some(value));
    }

    fn delete(&mut self, key: &[u8]) {
        self.write_row(key, None);
    }

    fn scan(&self, first_key: &[u8], last_key: &[u8], visit_row: &mut RowVisitor<'_>) -> Result<(), StoreError> {
        for row in self.shared.tree.range(first_key..=last_key, self.get_read_sequence(), None) {
            let (key, value) = row.into_inner()?;
            if visit_row(&key, &value)?.is_break() {
                break;
            }
        }
        Ok(())
    }
}

impl RowCursor {
    /// Returns the next rows, up to the first that exceeds `max_bytes`. The list is empty after the last row.
    pub fn read_rows(&mut self, max_bytes: usize) -> Result<Vec<Row>, StoreError> {
        let (mut rows, mut byte_count) = (Vec::new(), 0);
        while byte_count < max_bytes
            && let Some((key, value)) = self.rows.get_mut().next().transpose()?
        {
            byte_count += key.len() + value.len();
            rows.push((key.to_vec(), value.to_vec()));
        }
        Ok(rows)
    }
}

impl TreeFiles {
    fn get_path(&self) -> PathBuf {
        self.directory.path.join(self.number.to_string())
    }
}

impl Drop for TreeFiles {
    fn drop(&mut self) {
        if !*self.is_current.get_mut()
            && let Err(error) = allow_missing(fs::remove_dir_all(self.get_path()))
        {
            tracing::warn!(path = %self.get_path().display(), %error, "cannot delete an unused state directory");
        }
    }
}

impl From<lsm_tree::Error> for StoreError {
    fn from(error: lsm_tree::Error) -> Self {
        use io::ErrorKind::{InvalidData, InvalidInput, NotFound, UnexpectedEof};
        match error {
            lsm_tree::Error::Io(error)
                if !matches!(error.kind(), InvalidData | InvalidInput | NotFound | UnexpectedEof) =>
            {
                error.into()
            }
            error => Self::Corrupt(error.to_string()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::storage::lock_directory;

    #[test]
    fn tree_reopens_after_more_flushes_than_a_level_can_hold_runs() {
        let directory = tempfile::tempdir().unwrap();
        let (monitor, _failures) = Monitor::new(lock_directory(directory.path()).unwrap().into());
        let cache = Arc::new(Cache::with_capacity_bytes(1 << 20));
        let trees = TreeDirectory { path: directory.path().into(), cache, monitor };
        let mut store = trees.open_current_tree().unwrap();
        for run_index in 0..=256u16 {
            store.put(&[1], &run_index.to_be_bytes());
            store.seal_memtable();
            store.flush_memtables().unwrap();
        }
        drop(store);
        assert_eq!(trees.open_current_tree().unwrap().get(&[1]).unwrap(), Some(256u16.to_be_bytes().to_vec()));
    }

    #[test]
    fn throttle_ends_with_its_guard_or_when_compaction_is_behind() {
        let directory = tempfile::tempdir().unwrap();
        let (monitor, _failures) = Monitor::new(lock_directory(directory.path()).unwrap().into());
        let cache = Arc::new(Cache::with_capacity_bytes(1 << 20));
        let mut store = TreeDirectory { path: directory.path().into(), cache, monitor }.create_tree().unwrap();
        let throttle = store.shared.throttle.clone();
        drop(store.throttle_compaction());
        assert!(!throttle.is_enabled());

        let _guard = store.throttle_compaction();
        for run_index in 0..MAX_THROTTLED_RUN_COUNT as u8 {
            assert!(throttle.is_enabled());
            store.put(&[1], &[run_index]);
            store.seal_memtable();
            store.flush_memtables().unwrap();
        }
        assert!(!throttle.is_enabled());
        while store.compact_tables().unwrap() {}
        assert_eq!(store.get(&[1]).unwrap(), Some(vec![MAX_THROTTLED_RUN_COUNT as u8 - 1]));
        let _guard = store.throttle_compaction();
        assert!(throttle.is_enabled());
    }
}
