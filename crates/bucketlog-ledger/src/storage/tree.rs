//! The state machine's store on disk: an LSM tree without a journal, because the Raft log serves as one.
//!
//! Writes go to a memtable. Sealing it between two log entries and flushing it is a Raft snapshot. Each installed
//! snapshot is a new tree in its own numbered directory, and the file `current` names the tree in use.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bucketlog_proof::encode;
use lsm_tree::compaction::Leveled;
use lsm_tree::config::{CompressionPolicy, PinningPolicy};
use lsm_tree::{AbstractTree, AnyTree, Cache, CompressionType, Guard, SeqNo, SequenceNumberCounter};
use parking_lot::Mutex;
use xxhash_rust::xxh3::Xxh3;

use super::Monitor;
use super::files::{allow_missing, append_frame, list_numbered_files, read_frame, replace_file, sync_directory};
use crate::raft::types::LogId;
use crate::state::{RowVisitor, Store, StoreError};

const CURRENT_NAME: &str = "current";
/// The key of the last applied entry's ID. No table of the state machine has the prefix 0.
const APPLIED_KEY: &[u8] = &[0];
/// Startup verifies this much of the tree, so its duration is bounded. Each block is also verified when it is read.
const MAX_STARTUP_VERIFICATION_BYTES: u64 = 2 << 30;

/// A key and its value.
pub type Row = (Vec<u8>, Vec<u8>);

/// The directory of all trees.
#[derive(Clone)]
pub struct TreeDirectory {
    pub path: PathBuf,
    pub cache: Arc<Cache>,
    pub monitor: Monitor,
}

/// A handle to one tree. Clones see each other's writes at once.
#[derive(Clone)]
pub struct TreeStore(Arc<Tree>);

struct Tree {
    tree: AnyTree,
    sequence: SequenceNumberCounter,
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
    /// Opens and verifies the current tree, or creates an empty one, and deletes all others.
    pub fn open_current_tree(&self) -> Result<TreeStore, StoreError> {
        let store = match allow_missing(fs::read(self.path.join(CURRENT_NAME)))? {
            Some(bytes) => {
                let (number, _) = read_frame::<u64>(&bytes).ok_or_else(|| {
                    StoreError::Corrupt(format!("invalid file {CURRENT_NAME} in {}", self.path.display()))
                })?;
                verify_manifest(&self.path.join(number.to_string()))?;
                let store = self.open_tree(number, true)?;
                store.verify_tables()?;
                store
            }
            None => {
                let store = self.create_tree()?;
                store.make_current()?;
                store
            }
        };
        for number in list_numbered_files(&self.path)?.into_iter().filter(|number| *number != store.0.files.number) {
            fs::remove_dir_all(self.path.join(number.to_string()))?;
        }
        Ok(store)
    }

    /// Creates an empty tree, which is deleted on drop unless [`TreeStore::make_current`] is called.
    pub fn create_tree(&self) -> Result<TreeStore, StoreError> {
        self.open_tree(rand::random(), false)
    }

    fn open_tree(&self, number: u64, is_current: bool) -> Result<TreeStore, StoreError> {
        let files = TreeFiles { directory: self.clone(), number, is_current: is_current.into() };
        let sequence = SequenceNumberCounter::default();
        let tree = lsm_tree::Config::new(files.get_path(), sequence.clone(), SequenceNumberCounter::default())
            .use_cache(self.cache.clone())
            .data_block_compression_policy(CompressionPolicy::all(CompressionType::None))
            // Unpartitioned filters and indexes are too large for a cache shard, so they are pinned.
            .filter_block_pinning_policy(PinningPolicy::new([true, true, true, false]))
            .index_block_pinning_policy(PinningPolicy::new([true, true, true, false]))
            .open()?;
        sequence.set(tree.get_highest_seqno().map_or(1, |highest| highest + 1));
        Ok(TreeStore(Arc::new(Tree { tree, sequence, files })))
    }
}

impl TreeStore {
    pub fn get_applied_id(&self) -> Result<LogId, StoreError> {
        let decode_id = |bytes: Vec<u8>| bucketlog_proof::decode(&bytes);
        let id = self.get(APPLIED_KEY)?.map(decode_id).transpose();
        Ok(id.map_err(|error| StoreError::Corrupt(error.to_string()))?.unwrap_or_default())
    }

    pub fn get_monitor(&self) -> &Monitor {
        &self.0.files.directory.monitor
    }

    pub fn put_applied_id(&self, id: LogId) {
        self.clone().put(APPLIED_KEY, &encode(&id));
    }

    /// Selects the writes so far for the next [`Self::flush_memtables`]. No command may be in progress.
    pub fn seal_memtable(&self) {
        self.0.tree.rotate_memtable();
    }

    /// Makes the sealed memtables durable, atomically.
    pub fn flush_memtables(&self) -> Result<(), StoreError> {
        self.0.tree.flush(&self.0.tree.get_flush_lock(), self.0.sequence.get())?;
        Ok(())
    }

    /// Runs one compaction step, and returns false if there was nothing to do.
    pub fn compact_tables(&self) -> Result<bool, StoreError> {
        let version_id = self.0.tree.current_version().id();
        self.0.tree.compact(Arc::new(Leveled::default()), self.0.sequence.get())?;
        Ok(self.0.tree.current_version().id() != version_id)
    }

    /// Returns a cursor over the current rows. No command may be in progress.
    pub fn create_cursor(&self) -> RowCursor {
        let rows = self.0.tree.iter(self.0.sequence.get(), None).map(Guard::into_inner);
        RowCursor { rows: Mutex::new(Box::new(rows)), _store: self.clone() }
    }

    /// Durably adds `rows`, whose keys must be strictly increasing.
    pub fn ingest_rows(&self, rows: Vec<Row>) -> Result<(), StoreError> {
        let mut ingestion = self.0.tree.ingestion()?;
        rows.into_iter().try_for_each(|(key, value)| ingestion.write(key, value))?;
        Ok(ingestion.finish()?)
    }

    /// Durably selects this tree as the one to open after a restart.
    pub fn make_current(&self) -> io::Result<()> {
        let TreeFiles { directory, number, is_current } = &self.0.files;
        sync_directory(&directory.path)?;
        // If the replacement fails, either tree may be current, so both are kept.
        is_current.store(true, Ordering::Relaxed);
        let mut frame = Vec::new();
        append_frame(&mut frame, number);
        replace_file(&directory.path, CURRENT_NAME, |mut file| file.write_all(&frame)).map(drop)
    }

    /// Deletes this tree once its last handle is dropped.
    pub fn retire(&self) {
        self.0.files.is_current.store(false, Ordering::Relaxed);
    }

    fn verify_tables(&self) -> Result<(), StoreError> {
        let mut verified_bytes = 0;
        for table in self.0.tree.current_version().iter_tables() {
            verified_bytes += verify_file(&table.path, table.checksum().into_u128())?;
            if verified_bytes >= MAX_STARTUP_VERIFICATION_BYTES {
                break;
            }
        }
        Ok(())
    }
}

impl Store for TreeStore {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(self.0.tree.get(key, SeqNo::MAX)?.map(|value| value.to_vec()))
    }

    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.0.tree.insert(key, value, self.0.sequence.next());
    }

    fn scan(&self, first_key: &[u8], last_key: &[u8], visit_row: &mut RowVisitor<'_>) -> Result<(), StoreError> {
        for row in self.0.tree.range(first_key..=last_key, SeqNo::MAX, None) {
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
        use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
        match error {
            lsm_tree::Error::Io(error) if !matches!(error.kind(), InvalidData | NotFound | UnexpectedEof) => {
                error.into()
            }
            error => Self::Corrupt(error.to_string()),
        }
    }
}

/// Verifies the list of a tree's tables. lsm-tree stores its checksum, but does not check it.
fn verify_manifest(tree_path: &Path) -> Result<(), StoreError> {
    let bytes = fs::read(tree_path.join("current")).map_err(lsm_tree::Error::Io)?;
    let (version_id, checksum) = <(u64, u128) as borsh::BorshDeserialize>::deserialize(&mut bytes.as_slice())
        .map_err(|_| StoreError::Corrupt(format!("truncated manifest pointer in {}", tree_path.display())))?;
    verify_file(&tree_path.join(format!("v{version_id}")), checksum).map(drop)
}

/// Checks a file's XXH3 checksum and returns its length.
fn verify_file(path: &Path, checksum: u128) -> Result<u64, StoreError> {
    let mut file = File::open(path).map_err(lsm_tree::Error::Io)?;
    let (mut hasher, mut buffer) = (Xxh3::new(), vec![0; 1 << 18]);
    while let length @ 1.. = file.read(&mut buffer)? {
        hasher.update(&buffer[..length]);
    }
    if hasher.digest128() != checksum {
        return Err(StoreError::Corrupt(format!("checksum mismatch in {}", path.display())));
    }
    Ok(file.metadata()?.len())
}
