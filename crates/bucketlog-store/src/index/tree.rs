//! The flushed part of the index: a log-structured merge tree without a log of its own.

use std::collections::HashSet;
use std::io;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bucketlog_protocol::StorageError;
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};

use super::block::KeyHash;
use super::manifest::{Run, read_runs, sum_tables, write_runs};
use super::merge::MergeCursor;
use super::run_writer::RunWriter;
use super::table::{PARITY_NAME, TABLES_NAME, TableFiles, TableInfo};
use super::{Key, Memtable, Table};
use crate::platform::Directory;
use crate::progress::{is_data_unreadable, is_disk_full};

const PREFETCHED_ROW_COUNT: usize = 128;

type CreateDirectory = Box<dyn Fn() -> io::Result<Arc<dyn Directory>> + Send + Sync>;

pub(crate) struct Tree {
    /// A new tree has none until it needs them.
    files: OnceLock<(Arc<dyn Directory>, Arc<TableFiles>)>,
    create_directory: Option<CreateDirectory>,
    cache_bytes: u64,
    /// The newest first, so their tiers ascend.
    runs: RwLock<Arc<[Arc<Run>]>>,
    /// Held while the manifest is replaced. Reads do not wait for that.
    manifest_lock: Mutex<()>,
    /// Held while the first tier is merged, and while the later tiers are.
    pub(super) merge_locks: [Mutex<()>; 2],
    /// The rows that flushes have deleted or replaced since the whole tree was last merged.
    pub(super) obsolete_count: AtomicU64,
    is_closing: AtomicBool,
}

impl Tree {
    /// Returns an empty tree, which calls `create_directory` for an empty directory when it needs files.
    pub fn new(create_directory: CreateDirectory, cache_bytes: u64) -> Self {
        Self::from_parts(Some(create_directory), cache_bytes)
    }

    /// Changes nothing in `directory`, except to repair a page.
    pub fn open(directory: Arc<dyn Directory>, cache_bytes: u64) -> Result<Self, StorageError> {
        let files = TableFiles::open(&*directory, cache_bytes).map_err(|error| match is_data_unreadable(&error) {
            true => StorageError::Damaged(format!("index: {error}")),
            false => error.into(),
        })?;
        let (files, mut tree) = (Arc::new(files), Self::from_parts(None, cache_bytes));
        *tree.runs.get_mut() = read_runs(&*directory, &files)?.into();
        tree.files = (directory, files).into();
        Ok(tree)
    }

    fn from_parts(create_directory: Option<CreateDirectory>, cache_bytes: u64) -> Self {
        let (files, runs, manifest_lock, merge_locks, obsolete_count, is_closing) = Default::default();
        Self { files, create_directory, cache_bytes, runs, manifest_lock, merge_locks, obsolete_count, is_closing }
    }

    pub fn has_files(&self) -> bool {
        self.files.get().is_some()
    }

    /// Removes the tables of interrupted flushes and merges. Creates a new tree's files, unless the disk is full.
    pub fn enable_writes(&self) -> io::Result<()> {
        let (directory, files) = match self.get_or_create_files() {
            Err(error) if is_disk_full(&error) => return Ok(()),
            result => result?,
        };
        // An earlier process may have renamed the manifest without a sync.
        directory.sync()?;
        let runs = self.get_runs();
        let names: HashSet<_> =
            runs.iter().flat_map(|run| &run.tables).map(|table| table.info.id.to_string()).collect();
        for directory in [&files.tables, &files.parity] {
            let mut other_names = directory.list_names()?.into_iter().filter(|name| !names.contains(name));
            other_names.try_for_each(|name| directory.remove_entry(&name))?;
        }
        Ok(())
    }

    pub fn get_value(&self, key: &Key) -> Result<Option<Bytes>, StorageError> {
        let hash = KeyHash::new(key);
        for run in self.get_runs().iter() {
            if let Some(table) = run.tables.get(run.find_table(key)).filter(|table| table.info.first_key <= *key)
                && let Some(value) = table.get_value(key, hash)?
            {
                return Ok((!value.is_empty()).then_some(value));
            }
        }
        Ok(None)
    }

    /// Lists the keys and values in `range`, in order, as they are at this call. The list ends after an error.
    pub fn list_rows(
        &self,
        range: &RangeInclusive<Key>,
    ) -> impl Iterator<Item = Result<(Key, Bytes), StorageError>> + use<> {
        let mut state = Some(MergeCursor::new(&self.get_runs(), range, true));
        std::iter::from_fn(move || {
            loop {
                let mut cursor = match state.take()? {
                    Ok(cursor) => cursor,
                    Err(error) => return Some(Err(error)),
                };
                let row = cursor.read_next_row().transpose()?.map(|row| (row.key, row.to_value()));
                state = row.is_ok().then_some(Ok(cursor));
                if !row.as_ref().is_ok_and(|(_, value)| value.is_empty()) {
                    return Some(row);
                }
            }
        })
    }

    pub fn list_values(&self, table: Table) -> impl Iterator<Item = Result<Bytes, StorageError>> {
        self.list_rows(&(Key::for_table(table)..=Key::for_table_end(table))).map(|row| Ok(row?.1))
    }

    /// Adds all rows of `memtables`, atomically and durably. Within each table, their key ranges must ascend.
    pub fn ingest_rows(&self, memtables: &[Arc<Memtable>]) -> Result<(), StorageError> {
        self.write_run(0, &[], |writer| {
            for (table_index, memtable) in
                (0..Table::COUNT).flat_map(|index| memtables.iter().map(move |memtable| (index, memtable)))
            {
                let mut rows = memtable.list_sorted_rows(table_index).peekable();
                while rows.peek().is_some() {
                    // Sorted rows are scattered in memory. These short loops let their cache misses overlap.
                    let chunk = Vec::from_iter(rows.by_ref().take(PREFETCHED_ROW_COUNT));
                    let bytes = chunk.iter().flat_map(|(_, value)| value.iter().step_by(64));
                    std::hint::black_box(bytes.fold(0, |sum, byte| sum ^ byte));
                    chunk.into_iter().try_for_each(|(key, value)| writer.add_row(key, value))?;
                }
            }
            Ok(())
        })?;
        self.obsolete_count
            .fetch_add(memtables.iter().map(|memtable| memtable.obsolete_count).sum(), Ordering::Relaxed);
        Ok(())
    }

    /// Makes running flushes and merges fail soon.
    pub fn start_close(&self) {
        self.is_closing.store(true, Ordering::Relaxed);
    }

    pub fn get_disk_bytes(&self) -> u64 {
        sum_tables(&self.get_runs(), TableInfo::get_file_bytes)
    }

    /// Repairs the damage that no read has met, before a second damaged page makes that impossible.
    pub fn scrub_files(&self) {
        self.get_runs().iter().flat_map(|run| &run.tables).for_each(|table| table.file.repair_pages());
    }

    pub fn count_repaired_pages(&self) -> u64 {
        self.files.get().map_or(0, |(_, files)| files.repaired_page_count.load(Ordering::Relaxed))
    }

    pub(super) fn get_runs(&self) -> Arc<[Arc<Run>]> {
        Arc::clone(&self.runs.read())
    }

    /// Replaces `inputs`, which are adjacent, with one run in `tier`.
    pub(super) fn merge_runs(&self, inputs: &[Arc<Run>], tier: usize) -> Result<(), StorageError> {
        // No older row can need a tombstone.
        let is_oldest = inputs.last().map(Arc::as_ptr) == self.get_runs().last().map(Arc::as_ptr);
        self.write_run(tier, inputs, |writer| {
            let mut cursor = MergeCursor::new(inputs, &(Key::default()..=Key::MAX), false)?;
            while let Some(row) = cursor.read_next_row()? {
                if !(is_oldest && row.value().is_empty()) {
                    writer.add_row(row.key, row.value())?;
                }
            }
            Ok(())
        })
    }

    /// Puts the rows that `add_rows` writes in the place of `inputs`, or before all runs if there are none.
    pub(super) fn write_run(
        &self,
        tier: usize,
        inputs: &[Arc<Run>],
        add_rows: impl FnOnce(&mut RunWriter<'_>) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let (directory, files) = self.get_or_create_files()?;
        let mut writer = RunWriter::new(files, &self.is_closing);
        add_rows(&mut writer)?;
        let output = Some(Arc::new(Run { tier, tables: writer.finish()? })).filter(|run| !run.tables.is_empty());

        let manifest_lock = self.manifest_lock.lock();
        let mut runs = self.get_runs().to_vec();
        let start = inputs.first().map_or(Some(0), |input| runs.iter().position(|run| Arc::ptr_eq(run, input)));
        let start = start.expect("only one merge selects a run");
        runs.splice(start..start + inputs.len(), output);
        write_runs(&**directory, &runs)?;
        // Dropping the last reference to a table removes its file, so that happens after the locks are released.
        let _previous_runs = std::mem::replace(&mut *self.runs.write(), runs.into());
        // Another manifest must not be written between the two changes.
        inputs
            .iter()
            .flat_map(|run| &run.tables)
            .for_each(|table| table.file.is_listed.store(false, Ordering::Relaxed));
        drop(manifest_lock);
        Ok(())
    }

    /// Only the flush thread, or the start that precedes it, finds no files.
    fn get_or_create_files(&self) -> io::Result<&(Arc<dyn Directory>, Arc<TableFiles>)> {
        if let Some(files) = self.files.get() {
            return Ok(files);
        }
        let directory = self.create_directory.as_ref().expect("an opened tree has files")()?;
        [TABLES_NAME, PARITY_NAME].into_iter().try_for_each(|name| directory.create_directory(name))?;
        write_runs(&*directory, &[])?;
        let files = Arc::new(TableFiles::open(&*directory, self.cache_bytes)?);
        Ok(self.files.get_or_init(|| (directory, files)))
    }
}
