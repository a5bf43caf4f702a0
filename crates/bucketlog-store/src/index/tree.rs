//! The flushed part of the index: an `lsm-tree`, fjall's storage engine without its write-ahead log and threads.

use std::fs;
use std::ops::RangeInclusive;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;

use bucketlog_protocol::StorageError;
use lsm_tree::compaction::Leveled;
use lsm_tree::config::{PinningPolicy, RestartIntervalPolicy};
use lsm_tree::{AbstractTree, AnyTree, Cache, Config, Guard, SeqNo, SequenceNumberCounter, Slice};

use super::{Key, Memtable, Table};
use crate::progress::is_data_unreadable;

/// The number of flushed memtables that are merged into the next level at once.
const LEVEL_0_RUN_COUNT: u8 = 16;
const TABLE_BYTES: u64 = 16 << 20;

pub(crate) struct Tree {
    tree: AnyTree,
    sequence_counter: SequenceNumberCounter,
}

impl Tree {
    /// Opens the tree at `path`, or creates it if `path` does not exist.
    pub fn open(path: &Path, cache_bytes: u64) -> Result<Self, StorageError> {
        if path.try_exists()? {
            verify_manifest(path)?;
        }
        let sequence_counter = SequenceNumberCounter::new(1);
        // Filters and block indexes grow with the entry count, so they are partitioned and read through the cache.
        let config = Config::new(path, sequence_counter.clone(), SequenceNumberCounter::default())
            .use_cache(Arc::new(Cache::with_capacity_bytes(cache_bytes)))
            .data_block_restart_interval_policy(RestartIntervalPolicy::all(8))
            .filter_block_partitioning_policy(PinningPolicy::all(true))
            .index_block_partitioning_policy(PinningPolicy::all(true));
        let tree = catch_unwind(AssertUnwindSafe(|| config.open()))
            .map_err(|_| StorageError::Damaged("index: a table cannot be parsed".into()))?
            .map_err(convert_error)?;
        sequence_counter.fetch_max(tree.get_highest_persisted_seqno().map_or(0, |highest| highest + 1));
        Ok(Self { tree, sequence_counter })
    }

    pub fn get_value(&self, key: &Key) -> Result<Option<Slice>, StorageError> {
        self.tree.get(key.as_slice(), SeqNo::MAX).map_err(convert_error)
    }

    /// Lists the keys and values in `range`, in order.
    pub fn list_rows(&self, range: &RangeInclusive<Key>) -> impl Iterator<Item = Result<(Slice, Slice), StorageError>> {
        let rows = self.tree.range(range.start().as_slice()..=range.end().as_slice(), SeqNo::MAX, None);
        rows.map(|row| row.into_inner().map_err(convert_error))
    }

    pub fn list_values(&self, table: Table) -> impl Iterator<Item = Result<Slice, StorageError>> {
        self.tree.prefix([table as u8], SeqNo::MAX, None).map(|row| row.value().map_err(convert_error))
    }

    /// Adds all rows of `memtables`, atomically and durably. Within each table, their key ranges must ascend.
    pub fn ingest_rows(&self, memtables: &[Arc<Memtable>]) -> Result<(), StorageError> {
        let mut ingestion = self.tree.ingestion().map_err(convert_error)?;
        let mut rows = Vec::new();
        for table_index in 0..Table::COUNT {
            for memtable in memtables {
                rows.extend(memtable.list_rows(table_index));
                rows.sort_unstable_by_key(|row| row.0);
                for (key, value) in rows.drain(..) {
                    let result = match value {
                        [] => ingestion.write_tombstone(key.as_slice()),
                        _ => ingestion.write(key.as_slice(), value),
                    };
                    result.map_err(convert_error)?;
                }
            }
        }
        ingestion.finish().map_err(convert_error)
    }

    /// Performs one compaction step, and returns false if none was due.
    pub fn compact_once(&self) -> Result<bool, StorageError> {
        let strategy = Leveled::default().with_l0_threshold(LEVEL_0_RUN_COUNT).with_table_target_size(TABLE_BYTES);
        let sequence = self.sequence_counter.get();
        // No reader uses a snapshot, so every overwritten value may be dropped.
        self.tree.compact(Arc::new(strategy), SeqNo::MAX).map_err(convert_error)?;
        Ok(self.sequence_counter.get() != sequence)
    }

    /// Returns true if compaction is so far behind that reads have become slow.
    pub fn is_compaction_behind(&self) -> bool {
        self.tree.l0_run_count() > 3 * usize::from(LEVEL_0_RUN_COUNT)
    }

    pub fn get_disk_bytes(&self) -> u64 {
        self.tree.disk_space()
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
        lsm_tree::Error::Io(error) if error.raw_os_error().is_some() && !is_data_unreadable(&error) => error.into(),
        error => StorageError::Damaged(format!("index: {error}")),
    }
}
