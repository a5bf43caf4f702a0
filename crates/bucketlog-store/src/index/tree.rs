//! The flushed part of the index: an `lsm-tree`, fjall's storage engine without its write-ahead log and threads.

use std::collections::HashSet;
use std::fs;
use std::io::ErrorKind;
use std::ops::{Bound, RangeInclusive};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bucketlog_protocol::StorageError;
use lsm_tree::compaction::CompactionStrategy;
use lsm_tree::config::{PinningPolicy, RestartIntervalPolicy};
use lsm_tree::table::filter::standard_bloom;
use lsm_tree::{AbstractTree, AnyTree, Cache, Config, Guard, KeyRange, SeqNo, SequenceNumberCounter, Slice};
use parking_lot::{Mutex, RwLock};

use super::repair::Repairer;
use super::tiers::TIER_COUNT;
use super::writeback::{TableDirectory, Writeback, WritebackFactory};
use super::{Key, Memtable, Table};
use crate::platform::{Directory, ignore_missing};
use crate::progress::is_data_unreadable;

const COPIED_ROW_COUNT: usize = 128;

/// Tables with ascending, disjoint key ranges.
type Run = Vec<lsm_tree::Table>;

type CreateDirectory = Box<dyn Fn() -> std::io::Result<Arc<dyn Directory>> + Send + Sync>;

pub(crate) struct Tree {
    /// A new tree has none until it needs them.
    files: OnceLock<TreeFiles>,
    create_directory: Option<CreateDirectory>,
    cache_bytes: u64,
    /// A copy of the tree's runs, by level, the newest first. The tree locks its own list during the five syncs that
    /// replace its manifest, and a write must not wait for those.
    levels: RwLock<Vec<Vec<Run>>>,
    /// The tables that are in `levels`, or were and still have a file for their readers. It is locked while `levels` is being
    /// replaced.
    installed_ids: Mutex<HashSet<u64>>,
    /// Shared by the running flushes and merges.
    write_lock: RwLock<()>,
    /// Held while a tier is being merged.
    pub(super) tier_locks: [Mutex<()>; TIER_COUNT],
    /// The rows that flushes have deleted or replaced since the whole tree was last merged.
    pub(super) obsolete_count: AtomicU64,
}

struct TreeFiles {
    tree: AnyTree,
    table_directory: Arc<TableDirectory>,
    repairer: Arc<Repairer>,
    /// `lsm-tree` takes only paths. Those below `/proc/self/fd` stay valid after a rename or a mount.
    _descriptor: fs::File,
}

impl TreeFiles {
    fn open(directory: &dyn Directory, cache_bytes: u64, is_new: bool) -> Result<Self, StorageError> {
        let descriptor = fs::File::open(directory.path())?;
        if descriptor.metadata().map(|metadata| (metadata.dev(), metadata.ino()))? != directory.id() {
            return Err(std::io::Error::other(format!("{:?} was replaced while in use", directory.path())).into());
        }
        let path = &Path::new("/proc/self/fd").join(descriptor.as_raw_fd().to_string());
        let repairer = Arc::new(Repairer::new(path));
        let list_table_ids = || repairer.list_file_numbers(lsm_tree::file::TABLES_FOLDER, "");
        let (tree, table_directory) =
            repairer.retry_after_repair(|| Self::open_tree(path, cache_bytes, is_new), list_table_ids)?;
        Ok(Self { tree, table_directory, repairer, _descriptor: descriptor })
    }

    fn open_tree(path: &Path, cache_bytes: u64, is_new: bool) -> Result<(AnyTree, Arc<TableDirectory>), StorageError> {
        if !is_new {
            verify_manifest(path)?;
        }
        let sequence_counter = SequenceNumberCounter::new(1);
        let table_directory = Arc::new(TableDirectory {
            path: path.join(lsm_tree::file::TABLES_FOLDER),
            id_counter: Default::default(),
            is_closing: false.into(),
        });
        // Filters and block indexes grow with the entry count, so they are partitioned and read through the cache.
        let config = Config::new(path, sequence_counter.clone(), SequenceNumberCounter::default())
            .use_cache(Arc::new(Cache::with_capacity_bytes(cache_bytes)))
            .with_compaction_filter_factory(Some(Arc::new(WritebackFactory(Arc::clone(&table_directory)))))
            .data_block_restart_interval_policy(RestartIntervalPolicy::all(8))
            .filter_block_partitioning_policy(PinningPolicy::all(true))
            .index_block_partitioning_policy(PinningPolicy::all(true));
        let tree = catch_unwind(AssertUnwindSafe(|| config.open()))
            .map_err(|_| StorageError::Damaged("index: a table cannot be parsed".into()))?
            .map_err(convert_error)?;
        sequence_counter.fetch_max(tree.get_highest_persisted_seqno().map_or(0, |highest| highest + 1));
        if let AnyTree::Standard(tree) = &tree {
            table_directory.id_counter.get_or_init(|| tree.table_id_counter.clone());
        }
        Ok((tree, table_directory))
    }
}

impl Tree {
    /// Returns an empty tree, which calls `create_directory` when it needs files.
    pub fn new(create_directory: CreateDirectory, cache_bytes: u64) -> Self {
        Self::from_parts(OnceLock::new(), Some(create_directory), cache_bytes)
    }

    pub fn open(directory: Arc<dyn Directory>, cache_bytes: u64) -> Result<Self, StorageError> {
        let tree = Self::from_parts(TreeFiles::open(&*directory, cache_bytes, false)?.into(), None, cache_bytes);
        tree.load_levels();
        Ok(tree)
    }

    fn from_parts(files: OnceLock<TreeFiles>, create_directory: Option<CreateDirectory>, cache_bytes: u64) -> Self {
        let (levels, installed_ids, write_lock, tier_locks, obsolete_count) = Default::default();
        Self { files, create_directory, cache_bytes, levels, installed_ids, write_lock, tier_locks, obsolete_count }
    }

    pub fn has_files(&self) -> bool {
        self.files.get().is_some()
    }

    /// Creates the missing files, unless the disk is full.
    pub fn enable_writes(&self) -> Result<(), StorageError> {
        match self.create_files() {
            Err(StorageError::Io(error)) if crate::is_disk_full(&error) => Ok(()),
            result => result.map(|()| self.refresh_levels()),
        }
    }

    fn create_files(&self) -> Result<(), StorageError> {
        if let Some(create_directory) = self.create_directory.as_ref().filter(|_| !self.has_files()) {
            let files = TreeFiles::open(&*create_directory()?, self.cache_bytes, true)?;
            self.files.get_or_init(|| files);
        }
        Ok(())
    }

    fn get_files(&self) -> &TreeFiles {
        self.files.get().expect("a tree with rows has files")
    }

    pub fn get_value(&self, key: &Key) -> Result<Option<Slice>, StorageError> {
        let key = key.as_slice();
        let key_hash = standard_bloom::Builder::get_hash(key);
        for run in self.levels.read().iter().flatten() {
            let table = run.get(run.partition_point(|table| **table.metadata.key_range.max() < *key));
            if let Some(table) = table.filter(|table| **table.metadata.key_range.min() <= *key)
                && let get_row = (|| table.get(key, SeqNo::MAX, key_hash).map_err(convert_error))
                && let Some(row) = self.get_files().repairer.retry_after_repair(get_row, || vec![table.id()])?
            {
                return Ok((!row.is_tombstone()).then_some(row.value));
            }
        }
        Ok(None)
    }

    /// Lists the keys and values in `range`, in order.
    pub fn list_rows(
        &self,
        range: &RangeInclusive<Key>,
    ) -> impl Iterator<Item = Result<(Slice, Slice), StorageError>> + use<'_> {
        let (first, last) = (*range.start(), *range.end());
        let (mut rows, mut start) = (None, Bound::Included(Slice::from(first.as_slice())));
        std::iter::from_fn(move || {
            self.files.get()?;
            let read_next = || {
                let open_scan = || {
                    self.get_files().tree.range(
                        (start.clone(), Bound::Included(last.as_slice().into())),
                        SeqNo::MAX,
                        None,
                    )
                };
                let row = rows.get_or_insert_with(open_scan).next().map(Guard::into_inner).transpose();
                // A retry continues after the last row with a new scan.
                let row = row.inspect_err(|_| rows = None).map_err(convert_error)?;
                Ok(row.inspect(|(key, _)| start = Bound::Excluded(key.clone())))
            };
            let overlaps = |keys: &KeyRange| **keys.min() <= *last.as_slice() && *first.as_slice() <= **keys.max();
            self.get_files().repairer.retry_after_repair(read_next, || self.list_table_ids(overlaps)).transpose()
        })
    }

    pub fn list_values(&self, table: Table) -> impl Iterator<Item = Result<Slice, StorageError>> {
        self.list_rows(&(Key::for_table(table)..=Key::for_table_end(table))).map(|row| Ok(row?.1))
    }

    /// Adds all rows of `memtables`, atomically and durably. Within each table, their key ranges must ascend.
    pub fn ingest_rows(&self, memtables: &[Arc<Memtable>]) -> Result<(), StorageError> {
        let _write_lock = self.write_lock.read();
        self.create_files()?;
        let mut writeback = Writeback::new(&self.get_files().table_directory);
        let mut ingestion = self.get_files().tree.ingestion().map_err(convert_error)?;
        for table_index in 0..Table::COUNT {
            for memtable in memtables {
                let mut rows = memtable.list_sorted_rows(table_index).peekable();
                while rows.peek().is_some() {
                    // Sorted rows are scattered in memory. These short loops let their cache misses overlap.
                    let chunk = Vec::from_iter(rows.by_ref().take(COPIED_ROW_COUNT));
                    let values = Vec::from_iter(chunk.iter().map(|(_, value)| Slice::from(*value)));
                    for ((key, _), value) in chunk.iter().zip(values) {
                        writeback.add_row(key.as_slice().len() + value.len())?;
                        let result = match value.is_empty() {
                            true => ingestion.write_tombstone(key.as_slice()),
                            false => ingestion.write(key.as_slice(), value),
                        };
                        result.map_err(convert_error)?;
                    }
                }
            }
        }
        ingestion.finish().map_err(convert_error)?;
        self.refresh_levels();
        self.obsolete_count
            .fetch_add(memtables.iter().map(|memtable| memtable.obsolete_count).sum(), Ordering::Relaxed);
        Ok(())
    }

    /// Makes running flushes and merges fail soon. The next start removes their files.
    pub fn start_close(&self) {
        self.files.get().inspect(|files| files.table_directory.is_closing.store(true, Ordering::Relaxed));
    }

    pub fn get_disk_bytes(&self) -> u64 {
        self.sum_tables(|table| table.metadata.file_size)
    }

    /// Returns the number of rows in all tables, and how many of them are tombstones.
    pub(super) fn count_rows(&self) -> (u64, u64) {
        (self.sum_tables(|table| table.metadata.item_count), self.sum_tables(lsm_tree::Table::tombstone_count))
    }

    pub(super) fn count_runs(&self, level: u8) -> usize {
        self.levels.read().get(usize::from(level)).map_or(0, Vec::len)
    }

    pub(super) fn count_level_bytes(&self, level: u8) -> u64 {
        self.levels
            .read()
            .get(usize::from(level))
            .into_iter()
            .flatten()
            .flatten()
            .map(|table| table.metadata.file_size)
            .sum()
    }

    /// Removes the tables of failed flushes and merges, which `lsm-tree` keeps until its next start. Does nothing while
    /// another one runs.
    pub fn remove_failed_tables(&self) -> std::io::Result<()> {
        let Some(_write_lock) = self.write_lock.try_write().filter(|_| self.has_files()) else { return Ok(()) };
        self.refresh_levels();
        let (ids, installed_ids) = (self.list_table_files(), self.installed_ids.lock());
        let mut failed_ids = ids.into_iter().filter(|id| !installed_ids.contains(id));
        failed_ids.try_for_each(|id| {
            ignore_missing(fs::remove_file(self.get_files().table_directory.path.join(id.to_string()))).map(drop)
        })
    }

    fn list_table_files(&self) -> HashSet<u64> {
        self.get_files().repairer.list_file_numbers(lsm_tree::file::TABLES_FOLDER, "").into_iter().collect()
    }

    pub(super) fn run_strategy(&self, strategy: impl CompactionStrategy + 'static) -> Result<(), StorageError> {
        let _write_lock = self.write_lock.read();
        // No reader uses a snapshot, so every overwritten value may be dropped.
        let strategy: Arc<dyn CompactionStrategy> = Arc::new(strategy);
        let compact = || self.get_files().tree.compact(Arc::clone(&strategy), SeqNo::MAX).map_err(convert_error);
        self.get_files().repairer.retry_after_repair(compact, || self.list_table_ids(|_| true))?;
        self.refresh_levels();
        Ok(())
    }

    /// Repairs the damage that no read has met, before a second damaged page makes that impossible.
    pub fn scrub_files(&self) {
        self.files.get().inspect(|files| files.repairer.repair_files(self.list_table_ids(|_| true), "scrub"));
    }

    pub fn count_repaired_pages(&self) -> u64 {
        self.files.get().map_or(0, |files| files.repairer.repaired_page_count.load(Ordering::Relaxed))
    }

    fn list_table_ids(&self, is_selected: impl Fn(&KeyRange) -> bool) -> Vec<u64> {
        let levels = self.levels.read();
        levels
            .iter()
            .flatten()
            .flatten()
            .filter(|table| is_selected(&table.metadata.key_range))
            .map(lsm_tree::Table::id)
            .collect()
    }

    fn sum_tables(&self, get_value: fn(&lsm_tree::Table) -> u64) -> u64 {
        self.levels.read().iter().flatten().flatten().map(get_value).sum()
    }

    fn refresh_levels(&self) {
        self.load_levels();
        self.get_files().repairer.update_parity(|| self.list_table_ids(|_| true));
    }

    fn load_levels(&self) {
        let mut installed_ids = self.installed_ids.lock();
        let version = self.get_files().tree.current_version();
        let levels = version.iter_levels().map(|level| level.iter().map(|run| run.to_vec()).collect()).collect();
        // Dropping the last reference to a table removes its file, so that happens after `levels` is unlocked.
        let _previous_levels = std::mem::replace(&mut *self.levels.write(), levels);
        let file_ids = self.list_table_files();
        installed_ids.retain(|id| file_ids.contains(id));
        installed_ids.extend(self.list_table_ids(|_| true));
    }
}

/// Checks the list of tables against the checksum in the file `current`, which `lsm-tree` writes but does not check.
fn verify_manifest(path: &Path) -> Result<(), StorageError> {
    let read_file = |name: &str| fs::read(path.join(name)).map_err(|error| convert_error(error.into()));
    if let Ok((version, checksum, 0)) = borsh::from_slice::<(u64, u128, u8)>(&read_file("current")?)
        && xxhash_rust::xxh3::xxh3_128(&read_file(&format!("v{version}"))?) == checksum
    {
        return Ok(());
    }
    Err(StorageError::Damaged("index: the manifest fails its checksum".into()))
}

fn convert_error(error: lsm_tree::Error) -> StorageError {
    match error {
        // `tempfile` wraps the errors of system calls, and keeps only their kind, which is never `Other`.
        lsm_tree::Error::Io(error) if error.kind() != ErrorKind::Other && !is_data_unreadable(&error) => error.into(),
        error => StorageError::Damaged(format!("index: {error}")),
    }
}
