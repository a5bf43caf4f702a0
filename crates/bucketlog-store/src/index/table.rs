//! An immutable file of sorted rows.
//!
//! The file is partitions, then the list of partitions. A partition is [data blocks](super::block), their index and a
//! filter of their keys and the keys' groups. Each reference to a block has that block's CRC-32, and the manifest has the first reference. So a
//! table of another tree, or a block at the wrong offset, is damage too.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_protocol::StorageError;
use bytes::Bytes;
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use super::block::{BlockCursor, KeyHash};
use super::parity::repair_pages;
use super::rows::{KEY_BYTES, Key, decode_row};
use crate::platform::{Caching, Directory, FileReader, ignore_missing};
use crate::progress::{is_data_unreadable, is_device_error};

pub(super) const BLOCK_BYTES: usize = 4096;
/// The last key and the [`BlockReference`] of a data block.
pub(super) const INDEX_ENTRY_BYTES: usize = KEY_BYTES + 12;
const MAX_OPEN_FILES: usize = 256;
pub(super) const TABLES_NAME: &str = "tables";
pub(super) const PARITY_NAME: &str = "parity";

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct BlockReference {
    pub offset: u32,
    pub length: u32,
    pub checksum: u32,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Partition {
    pub last_key: Key,
    pub index: BlockReference,
    pub filter: BlockReference,
}

/// What the manifest records of a table.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct TableInfo {
    pub id: u64,
    pub first_key: Key,
    pub last_key: Key,
    pub row_count: u64,
    pub tombstone_count: u64,
    /// The end of the file.
    pub partitions: BlockReference,
}

impl TableInfo {
    pub fn get_file_bytes(&self) -> u64 {
        u64::from(self.partitions.offset) + u64::from(self.partitions.length)
    }
}

#[derive(Clone)]
struct BlockWeighter;

impl Weighter<(u64, u32), Bytes> for BlockWeighter {
    fn weight(&self, _key: &(u64, u32), block: &Bytes) -> u64 {
        const OVERHEAD_BYTES: u64 = 96;
        block.len() as u64 + OVERHEAD_BYTES
    }
}

/// The directories and the caches of one tree's tables.
pub(super) struct TableFiles {
    pub tables: Arc<dyn Directory>,
    pub parity: Arc<dyn Directory>,
    pub next_id: AtomicU64,
    pub repaired_page_count: AtomicU64,
    readers: Cache<u64, Arc<dyn FileReader>>,
    /// By table ID and offset.
    blocks: Cache<(u64, u32), Bytes, BlockWeighter>,
}

impl TableFiles {
    pub fn open(directory: &dyn Directory, cache_bytes: u64) -> io::Result<Self> {
        let tables = directory.open_directory(TABLES_NAME)?;
        let ids = tables.list_names()?.into_iter().filter_map(|name| name.parse::<u64>().ok());
        Ok(Self {
            next_id: ids.max().map_or(0, |id| id.saturating_add(1)).into(),
            tables,
            parity: directory.open_directory(PARITY_NAME)?,
            repaired_page_count: AtomicU64::new(0),
            readers: Cache::new(MAX_OPEN_FILES),
            blocks: Cache::with_weighter(cache_bytes as usize / BLOCK_BYTES, cache_bytes, BlockWeighter),
        })
    }
}

/// Removes the table's file and its parity when it is dropped, unless a manifest may list them.
pub(super) struct TableFile {
    pub id: u64,
    pub files: Arc<TableFiles>,
    pub is_listed: AtomicBool,
}

impl TableFile {
    /// Checks the file against its parity, and repairs it.
    pub fn repair_pages(&self) {
        let (files, name) = (&self.files, self.id.to_string());
        match repair_pages(&files.tables, &files.parity, &name) {
            Ok(0) => (),
            Ok(page_count) => {
                tracing::warn!(table = self.id, page_count, "repaired an index file from its parity");
                files.repaired_page_count.fetch_add(page_count, Ordering::Relaxed);
            }
            Err(error) => tracing::debug!(%error, table = self.id, "cannot check an index file against its parity"),
        }
    }

    /// Reads and verifies a block, if necessary after a repair.
    fn read_block(&self, reference: BlockReference) -> Result<Bytes, StorageError> {
        let read_bytes = || {
            let open_reader = || self.files.tables.open_reader(&self.id.to_string(), Caching::Buffered).map(Arc::from);
            let reader = self.files.readers.get_or_insert_with(&self.id, open_reader)?;
            let mut bytes = vec![0; reference.length as usize];
            reader.read_exact_at(&mut bytes, reference.offset.into())?;
            match crc32fast::hash(&bytes) == reference.checksum {
                true => Ok(Bytes::from(bytes)),
                false => Err(io::Error::new(io::ErrorKind::InvalidData, "the checksum differs")),
            }
        };
        let result = read_bytes().or_else(|error| {
            if !is_data_unreadable(&error) && !is_device_error(&error) {
                return Err(error);
            }
            self.repair_pages();
            read_bytes()
        });
        result.map_err(|error| match is_data_unreadable(&error) {
            true => self.build_damage_error(format_args!("offset {}: {error}", reference.offset)),
            false => error.into(),
        })
    }

    fn build_damage_error(&self, reason: impl std::fmt::Display) -> StorageError {
        StorageError::Damaged(format!("index: table {}: {reason}", self.id))
    }
}

impl Drop for TableFile {
    fn drop(&mut self) {
        let (files, name) = (&self.files, self.id.to_string());
        files.readers.remove(&self.id);
        if !*self.is_listed.get_mut()
            && let Err(error) = [&files.tables, &files.parity]
                .into_iter()
                .try_for_each(|directory| ignore_missing(directory.remove_file(&name)).map(drop))
        {
            tracing::warn!(%error, table = self.id, "cannot remove an index file before the next start");
        }
    }
}

pub(super) struct SortedTable {
    pub info: TableInfo,
    pub file: TableFile,
    pub partitions: Vec<Partition>,
}

impl SortedTable {
    /// Opens a table that the manifest lists.
    pub fn open(files: &Arc<TableFiles>, info: TableInfo) -> Result<Self, StorageError> {
        let file = TableFile { id: info.id, files: Arc::clone(files), is_listed: true.into() };
        Ok(Self { info, partitions: decode_row(&file.read_block(info.partitions)?)?, file })
    }

    /// Returns the value at `key`, which is empty for a deleted row.
    pub fn get_value(&self, key: &Key, hash: KeyHash) -> Result<Option<Bytes>, StorageError> {
        let Some(partition) = self.partitions.get(self.find_partition(key)) else { return Ok(None) };
        if !hash.passes_filter(&self.load_block(partition.filter, true)?) {
            return Ok(None);
        }
        let index = self.load_block(partition.index, true)?;
        let cursor = self.seek_block(&index, find_block(&index, key), key, true)?;
        Ok((cursor.key == *key).then(|| cursor.to_value()))
    }

    /// Returns false if no row at or after `key` is in the group with `hash`, to which `key` belongs.
    pub fn may_have_group(&self, key: &Key, hash: KeyHash) -> Result<bool, StorageError> {
        let Some(partition) = self.partitions.get(self.find_partition(key)) else { return Ok(false) };
        Ok(hash.passes_filter(&self.load_block(partition.filter, true)?))
    }

    fn find_partition(&self, key: &Key) -> usize {
        self.partitions.partition_point(|partition| partition.last_key < *key)
    }

    /// Returns the first row at or after `key` in the block at `block_index` of `index`, which must have one.
    fn seek_block(
        &self,
        index: &[u8],
        block_index: usize,
        key: &Key,
        is_cached: bool,
    ) -> Result<BlockCursor, StorageError> {
        let build_error = || self.file.build_damage_error("a block does not match its index");
        let entry = index.as_chunks::<INDEX_ENTRY_BYTES>().0.get(block_index).ok_or_else(build_error)?;
        let mut cursor = BlockCursor::new(self.load_block(decode_row(&entry[KEY_BYTES..])?, is_cached)?);
        cursor.seek(key).map(|()| cursor).ok_or_else(build_error)
    }

    fn load_block(&self, reference: BlockReference, is_cached: bool) -> Result<Bytes, StorageError> {
        let (blocks, key) = (&self.file.files.blocks, (self.info.id, reference.offset));
        if let Some(block) = is_cached.then(|| blocks.get(&key)).flatten() {
            return Ok(block);
        }
        let block = self.file.read_block(reference)?;
        if is_cached {
            blocks.insert(key, block.clone());
        }
        Ok(block)
    }
}

/// Returns the position in `index` of the first block that ends at or after `key`.
fn find_block(index: &[u8], key: &Key) -> usize {
    let entries = index.as_chunks::<INDEX_ENTRY_BYTES>().0;
    entries.partition_point(|entry| entry.first_chunk().is_some_and(|last_key| Key(*last_key) < *key))
}

/// A row of one table.
pub(super) struct TableCursor {
    table: Arc<SortedTable>,
    /// False for a merge, which reads each block once.
    is_cached: bool,
    partition_index: usize,
    index: Bytes,
    block_index: usize,
    pub row: BlockCursor,
}

impl TableCursor {
    /// Returns the first row at or after `key`, which does not follow the table's last one.
    pub fn seek(table: &Arc<SortedTable>, key: &Key, is_cached: bool) -> Result<Self, StorageError> {
        let partition_index = table.find_partition(key);
        let partition = table.partitions.get(partition_index);
        let partition = partition.ok_or_else(|| table.file.build_damage_error("it ends before its last key"))?;
        let index = table.load_block(partition.index, is_cached)?;
        let block_index = find_block(&index, key);
        let row = table.seek_block(&index, block_index, key, is_cached)?;
        Ok(Self { table: Arc::clone(table), is_cached, partition_index, index, block_index, row })
    }

    /// Moves to the next row. Returns false at the end of the table.
    #[inline]
    pub fn advance(&mut self) -> Result<bool, StorageError> {
        if self.row.is_at_end() {
            return self.open_next_block();
        }
        self.row.advance().map(|()| true).ok_or_else(|| self.table.file.build_damage_error("a row is malformed"))
    }

    fn open_next_block(&mut self) -> Result<bool, StorageError> {
        self.block_index += 1;
        if self.block_index * INDEX_ENTRY_BYTES >= self.index.len() {
            (self.partition_index, self.block_index) = (self.partition_index + 1, 0);
            let Some(partition) = self.table.partitions.get(self.partition_index) else { return Ok(false) };
            self.index = self.table.load_block(partition.index, self.is_cached)?;
        }
        self.row = self.table.seek_block(&self.index, self.block_index, &Key::default(), self.is_cached)?;
        Ok(true)
    }
}
