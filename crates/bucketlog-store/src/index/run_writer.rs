//! Writes rows in key order to new [tables](super::table).

use std::io;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use borsh::BorshSerialize;
use bucketlog_proof::encode;

use super::Key;
use super::block::{BlockBuilder, FILTER_BITS_PER_KEY, KeyHash};
use super::parity::write_parity;
use super::table::{
    BLOCK_BYTES, BlockReference, INDEX_ENTRY_BYTES, Partition, SortedTable, TableFile, TableFiles, TableInfo,
};
use crate::budget::{BudgetTimer, DiskBudget};
use crate::platform::{Caching, FileWriter};

/// A repair reads a whole table.
pub(super) const MAX_TABLE_BYTES: u64 = 128 << 20;
/// A table is synced in steps of this size. One sync of all of it would delay the journal's syncs on the same disk.
const STEP_BYTES: usize = 1 << 20;

pub(super) struct RunWriter<'a> {
    files: &'a Arc<TableFiles>,
    /// Makes the next step fail.
    is_closing: &'a AtomicBool,
    timer: Option<BudgetTimer<'a>>,
    tables: Vec<Arc<SortedTable>>,
    current: Option<TableWriter>,
}

impl<'a> RunWriter<'a> {
    pub fn new(files: &'a Arc<TableFiles>, is_closing: &'a AtomicBool, budget: Option<&'a DiskBudget>) -> Self {
        Self { files, is_closing, timer: budget.map(DiskBudget::start_timer), tables: Vec::new(), current: None }
    }

    /// Returns the length of the finished blocks.
    #[inline]
    pub fn get_byte_count(&self) -> u64 {
        self.current.as_ref().map_or(0, |table| table.written_bytes + table.buffer.len() as u64)
            + self.tables.len() as u64 * MAX_TABLE_BYTES
    }

    /// `key` follows the previous one. An empty `value` is a deleted row.
    #[inline]
    pub fn add_row(&mut self, key: Key, value: &[u8]) -> io::Result<()> {
        let table = match &mut self.current {
            Some(table) => table,
            None => self.current.insert(TableWriter::create(self.files, key)?),
        };
        table.add_row(key, value)?;
        if table.buffer.len() < STEP_BYTES { Ok(()) } else { self.write_step() }
    }

    /// Returns the tables, whose files and names are durable.
    pub fn finish(mut self) -> io::Result<Vec<Arc<SortedTable>>> {
        self.tables.extend(self.current.map(TableWriter::finish).transpose()?);
        self.files.tables.sync()?;
        self.files.parity.sync()?;
        Ok(self.tables)
    }

    fn write_step(&mut self) -> io::Result<()> {
        if self.is_closing.load(Ordering::Relaxed) {
            return Err(io::Error::other("the store is closed"));
        }
        self.timer.iter_mut().for_each(BudgetTimer::pause);
        let full_table = self.current.take_if(|table| table.written_bytes >= MAX_TABLE_BYTES);
        self.tables.extend(full_table.map(TableWriter::finish).transpose()?);
        self.current.as_mut().map_or(Ok(()), TableWriter::write_buffer)
    }
}

struct TableWriter {
    writer: Box<dyn FileWriter>,
    file: TableFile,
    written_bytes: u64,
    /// The finished blocks after `written_bytes`.
    buffer: Vec<u8>,
    block: BlockBuilder,
    /// The current partition's index, and the hashes for its filter.
    index: Vec<u8>,
    hashes: Vec<KeyHash>,
    partitions: Vec<Partition>,
    first_key: Key,
    row_count: u64,
    tombstone_count: u64,
}

impl TableWriter {
    fn create(files: &Arc<TableFiles>, first_key: Key) -> io::Result<Self> {
        let id = files.next_id.fetch_add(1, Ordering::Relaxed);
        let file = TableFile { id, files: Arc::clone(files), is_listed: false.into() };
        let writer = files.tables.create_file(&id.to_string(), Caching::Buffered)?;
        let (written_bytes, buffer, block, index, hashes, partitions, row_count, tombstone_count) = Default::default();
        Ok(Self {
            writer,
            file,
            written_bytes,
            buffer,
            block,
            index,
            hashes,
            partitions,
            first_key,
            row_count,
            tombstone_count,
        })
    }

    #[inline]
    fn add_row(&mut self, key: Key, value: &[u8]) -> io::Result<()> {
        debug_assert!(self.row_count == 0 || key > self.block.last_key, "{key:?} is out of order");
        // A scan of a small table of the index then reads only its own rows.
        if key.get_table_index() != self.block.last_key.get_table_index() {
            self.finish_partition()?;
        }
        if let Some(group) =
            key.get_group().filter(|group| self.hashes.is_empty() || !group.contains(&self.block.last_key))
        {
            self.hashes.push(KeyHash::for_group(group.start()));
        }
        self.block.add_row(key, value);
        self.hashes.push(KeyHash::new(&key));
        self.row_count += 1;
        self.tombstone_count += u64::from(value.is_empty());
        if self.block.bytes.len() >= BLOCK_BYTES {
            self.finish_block()?;
            if self.index.len() + INDEX_ENTRY_BYTES > BLOCK_BYTES
                || self.hashes.len() * FILTER_BITS_PER_KEY >= 8 * BLOCK_BYTES
            {
                self.finish_partition()?;
            }
        }
        Ok(())
    }

    fn finish_block(&mut self) -> io::Result<()> {
        let mut bytes = mem::take(&mut self.block.bytes);
        let reference = self.append_block(&bytes)?;
        bytes.clear();
        self.block.bytes = bytes;
        (self.block.last_key, reference).serialize(&mut self.index)
    }

    fn finish_partition(&mut self) -> io::Result<()> {
        if !self.block.bytes.is_empty() {
            self.finish_block()?;
        }
        if self.index.is_empty() {
            return Ok(());
        }
        let (index, filter) = (mem::take(&mut self.index), KeyHash::build_filter(&self.hashes));
        self.hashes.clear();
        let (index, filter) = (self.append_block(&index)?, self.append_block(&filter)?);
        self.partitions.push(Partition { last_key: self.block.last_key, index, filter });
        Ok(())
    }

    fn finish(mut self) -> io::Result<Arc<SortedTable>> {
        self.finish_partition()?;
        let reference = self.append_block(&encode(&self.partitions))?;
        self.write_buffer()?;
        let Self { file, partitions, first_key, row_count, tombstone_count, .. } = self;
        write_parity(&file.files.tables, &file.files.parity, &file.id.to_string())?;
        let (id, last_key) = (file.id, self.block.last_key);
        let info = TableInfo { id, first_key, last_key, row_count, tombstone_count, partitions: reference };
        Ok(Arc::new(SortedTable { info, file, partitions }))
    }

    fn append_block(&mut self, bytes: &[u8]) -> io::Result<BlockReference> {
        let offset = self.written_bytes + self.buffer.len() as u64;
        let end = offset + bytes.len() as u64;
        u32::try_from(end).map_err(|_| io::Error::other(format!("table offset {end} exceeds 32 bits")))?;
        self.buffer.extend_from_slice(bytes);
        Ok(BlockReference { offset: offset as u32, length: bytes.len() as u32, checksum: crc32fast::hash(bytes) })
    }

    fn write_buffer(&mut self) -> io::Result<()> {
        self.writer.write_at(&self.buffer, self.written_bytes)?;
        self.written_bytes += self.buffer.len() as u64;
        self.buffer.clear();
        self.writer.sync()
    }
}
