//! The file that lists a tree's runs. It holds two copies, each with a CRC-32, in separate sectors.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::encode;
use bucketlog_protocol::StorageError;

use super::Key;
use super::table::{BLOCK_BYTES, SortedTable, TableFiles, TableInfo};
use crate::platform::{Caching, Directory};
use crate::progress::{is_data_unreadable, is_device_error};

const FILE_NAME: &str = "manifest";
const TEMPORARY_NAME: &str = "manifest.temporary";
/// An index of another version is rebuilt.
const FORMAT_VERSION: u32 = 4;

type Manifest = Vec<Run<TableInfo>>;

/// Tables with ascending, disjoint key ranges.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Run<Table = Arc<SortedTable>> {
    pub tier: usize,
    /// The rows before this key have moved to the output of a merge, although the first table may still hold them.
    pub start_key: Key,
    /// The number of preceding runs that are being merged into this one.
    pub input_count: usize,
    /// No row was written after the journal passed this position.
    pub end_position: u64,
    /// An estimate of the rows in this and older runs that its rows have replaced.
    pub obsolete_count: u64,
    pub tables: Vec<Table>,
}

impl Default for Run {
    fn default() -> Self {
        let (tier, start_key, input_count, end_position, obsolete_count, tables) = Default::default();
        Self { tier, start_key, input_count, end_position, obsolete_count, tables }
    }
}

impl<Table> Run<Table> {
    fn with_tables<Other>(&self, tables: Vec<Other>) -> Run<Other> {
        let Self { tier, start_key, input_count, end_position, obsolete_count, .. } = *self;
        Run { tier, start_key, input_count, end_position, obsolete_count, tables }
    }
}

impl Run {
    /// Returns the index of the first table that ends at or after `key`.
    pub fn find_table(&self, key: &Key) -> usize {
        self.tables.partition_point(|table| table.info.last_key < *key)
    }

    pub fn remove_rows_before(&self, start_key: Key) -> Self {
        Self { start_key, ..self.with_tables(self.tables[self.find_table(&start_key)..].to_vec()) }
    }

    /// A tombstone stays obsolete after the row that it has replaced is gone.
    pub fn count_obsolete_rows(&self) -> u64 {
        self.obsolete_count.max(self.tables.iter().map(|table| table.info.tombstone_count).sum())
    }
}

/// Sums a value over all tables of `runs`.
pub(super) fn sum_tables(runs: &[Arc<Run>], get_value: fn(&TableInfo) -> u64) -> u64 {
    runs.iter().flat_map(|run| &run.tables).map(|table| get_value(&table.info)).sum()
}

/// Opens the runs, the newest first.
pub(super) fn read_runs(directory: &dyn Directory, files: &Arc<TableFiles>) -> Result<Vec<Arc<Run>>, StorageError> {
    let open_run = |run: Run<TableInfo>| {
        let tables = run.tables.iter().map(|info| SortedTable::open(files, *info).map(Arc::new));
        Ok(Arc::new(run.with_tables(tables.collect::<Result<_, StorageError>>()?)))
    };
    let manifest = read_manifest(directory).map_err(|error| match is_data_unreadable(&error) {
        true => StorageError::Damaged(format!("index: {FILE_NAME}: {error}")),
        false => error.into(),
    })?;
    manifest.into_iter().map(open_run).collect()
}

/// Durably replaces the list of runs.
pub(super) fn write_runs(directory: &dyn Directory, runs: &[Arc<Run>]) -> io::Result<()> {
    let describe_run = |run: &Arc<Run>| run.with_tables(run.tables.iter().map(|table| table.info).collect());
    let mut bytes = encode(&(FORMAT_VERSION, runs.iter().map(describe_run).collect::<Manifest>()));
    bytes.resize((bytes.len() + size_of::<u32>()).next_multiple_of(BLOCK_BYTES) - size_of::<u32>(), 0);
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    let mut file = directory.create_file(TEMPORARY_NAME, Caching::Buffered)?;
    file.write_at(&bytes.repeat(2), 0)?;
    file.sync()?;
    // After a failure from here on, either manifest may be the durable one.
    runs.iter().flat_map(|run| &run.tables).for_each(|table| table.file.is_listed.store(true, Ordering::Relaxed));
    directory.rename(TEMPORARY_NAME, FILE_NAME)?;
    directory.sync()
}

/// Returns true if the inputs of each merge exist, and belong to no other one.
fn has_valid_merges(runs: &[Run<TableInfo>]) -> bool {
    let mut groups = runs.split_inclusive(|run| run.input_count > 0);
    groups.all(|group| group.last().is_some_and(|run| run.input_count < group.len()))
        && runs.iter().all(|run| run.tier <= u8::MAX.into())
}

fn read_manifest(directory: &dyn Directory) -> io::Result<Manifest> {
    let file = directory.open_reader(FILE_NAME, Caching::Buffered)?;
    let copy_length = file.get_length()? / 2;
    let read_copy = |offset| {
        let mut bytes = vec![0; copy_length as usize];
        file.read_exact_at(&mut bytes, offset)?;
        let body =
            bytes.split_last_chunk().filter(|(body, checksum)| crc32fast::hash(body).to_le_bytes() == **checksum);
        match body.map(|(mut body, _)| <(u32, Manifest)>::deserialize(&mut body)) {
            Some(Ok((FORMAT_VERSION, manifest))) if has_valid_merges(&manifest) => Ok(manifest),
            _ => Err(io::Error::new(io::ErrorKind::InvalidData, "the checksum or the version differs")),
        }
    };
    // A copy that the disk fails to read may be intact, so that error has priority.
    read_copy(0)
        .or_else(|first| read_copy(copy_length).map_err(|second| if is_device_error(&first) { first } else { second }))
}
