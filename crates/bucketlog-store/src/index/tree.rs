//! The flushed part of the index: a log-structured merge tree without a log of its own.

use std::collections::HashSet;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use bucketlog_protocol::StorageError;
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};

use super::block::KeyHash;
use super::manifest::{Run, read_runs, sum_tables, write_runs};
use super::merge::MergeCursor;
use super::run_writer::RunWriter;
use super::table::{PARITY_NAME, SortedTable, TABLES_NAME, TableFiles, TableInfo};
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
    pub(super) manifest_lock: Mutex<()>,
    /// Held during a step of a merge, by [`super::MergeScope`].
    pub(super) merge_locks: [Mutex<()>; 2],
    pub(super) is_closing: AtomicBool,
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
        let (files, runs, manifest_lock, merge_locks, is_closing) = Default::default();
        Self { files, create_directory, cache_bytes, runs, manifest_lock, merge_locks, is_closing }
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
        for run in self.get_runs().iter().filter(|run| run.start_key <= *key) {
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
        self.list_rows_since(range, 0)
    }

    /// Like [`Self::list_rows`], if no row in `range` was written before the journal reached `position`. It skips older runs.
    pub fn list_rows_since(
        &self,
        range: &RangeInclusive<Key>,
        position: u64,
    ) -> impl Iterator<Item = Result<(Key, Bytes), StorageError>> + use<> {
        let runs = self.get_runs();
        let mut state = Some(MergeCursor::new(runs.iter().filter(|run| run.end_position >= position), range, true));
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

    /// Returns the first row in `range`, whose rows were written in the order of their keys, and after the journal reached
    /// `position`. It may return a row that has been deleted since.
    pub fn find_first_row(
        &self,
        range: &RangeInclusive<Key>,
        position: u64,
    ) -> Result<Option<(Key, Bytes)>, StorageError> {
        for run in self.get_runs().iter().rev().filter(|run| run.end_position >= position) {
            if let Some(row) = MergeCursor::new([run], range, true)?.read_next_row()? {
                return Ok(Some((row.key, row.to_value())));
            }
        }
        Ok(None)
    }

    pub fn list_values(&self, table: Table) -> impl Iterator<Item = Result<Bytes, StorageError>> {
        self.list_rows(&(Key::for_table(table)..=Key::for_table_end(table))).map(|row| Ok(row?.1))
    }

    /// Adds all rows of `memtables`, which end at the journal's `end_position`, atomically and durably. Within each table, their
    /// key ranges must ascend.
    pub fn ingest_rows(&self, memtables: &[Arc<Memtable>], end_position: u64) -> Result<(), StorageError> {
        let mut obsolete_count: u64 = memtables.iter().map(|memtable| memtable.obsolete_count).sum();
        self.add_run(|writer| {
            for (table_index, memtable) in
                (0..Table::COUNT).flat_map(|index| memtables.iter().map(move |memtable| (index, memtable)))
            {
                let mut rows = memtable.list_sorted_rows(table_index).peekable();
                if Table::counts_obsolete_rows(table_index) {
                    obsolete_count =
                        obsolete_count.saturating_sub((memtable.count_rows(table_index) - rows.len()) as u64);
                }
                while rows.peek().is_some() {
                    // Sorted rows are scattered in memory. These short loops let their cache misses overlap.
                    let chunk = Vec::from_iter(rows.by_ref().take(PREFETCHED_ROW_COUNT));
                    let bytes = chunk.iter().flat_map(|(_, value)| value.iter().step_by(64));
                    std::hint::black_box(bytes.fold(0, |sum, byte| sum ^ byte));
                    chunk.into_iter().try_for_each(|(key, value)| writer.add_row(key, value))?;
                }
            }
            Ok(Run { end_position, obsolete_count, ..Run::default() })
        })
    }

    /// Makes running flushes and merges fail soon.
    pub fn start_close(&self) {
        self.is_closing.store(true, Ordering::Relaxed);
    }

    pub fn get_disk_bytes(&self) -> u64 {
        sum_tables(&self.get_runs(), TableInfo::get_file_bytes)
    }

    /// Returns the lowest of `ids` that a table has, and that table's length.
    pub fn find_table(&self, ids: Range<u64>) -> Option<(u64, u64)> {
        self.get_first_table(ids).map(|table| (table.info.id, table.info.get_file_bytes()))
    }

    /// Repairs the damage that no read has met in table `id`, before a second damaged page makes that impossible.
    pub fn scrub_table(&self, id: u64) {
        self.get_first_table(id..id + 1).inspect(|table| table.file.repair_pages());
    }

    fn get_first_table(&self, ids: Range<u64>) -> Option<Arc<SortedTable>> {
        let runs = self.get_runs();
        let tables = runs.iter().flat_map(|run| &run.tables).filter(|table| ids.contains(&table.info.id));
        tables.min_by_key(|table| table.info.id).cloned()
    }

    /// Returns an ID that exceeds those of all current tables.
    pub fn get_next_table_id(&self) -> u64 {
        self.files.get().map_or(0, |(_, files)| files.next_id.load(Ordering::Relaxed))
    }

    pub fn count_repaired_pages(&self) -> u64 {
        self.files.get().map_or(0, |(_, files)| files.repaired_page_count.load(Ordering::Relaxed))
    }

    pub(super) fn get_runs(&self) -> Arc<[Arc<Run>]> {
        Arc::clone(&self.runs.read())
    }

    /// Call it with the manifest's lock. Returns the previous list.
    pub(super) fn set_runs(&self, runs: Vec<Arc<Run>>) -> Arc<[Arc<Run>]> {
        std::mem::replace(&mut *self.runs.write(), runs.into())
    }

    pub(super) fn get_files(&self) -> io::Result<&Arc<TableFiles>> {
        Ok(&self.get_or_create_files()?.1)
    }

    /// Adds the rows that `add_rows` writes as the newest run. It returns that run without its tables.
    pub(super) fn add_run(
        &self,
        add_rows: impl FnOnce(&mut RunWriter<'_>) -> Result<Run, StorageError>,
    ) -> Result<(), StorageError> {
        let mut writer = RunWriter::new(self.get_files()?, &self.is_closing, None);
        let run = add_rows(&mut writer)?;
        let run = Some(Run { tables: writer.finish()?, ..run });
        self.replace_runs(&[], Vec::from_iter(run.filter(|run| !run.tables.is_empty())))
    }

    /// Durably replaces the adjacent `old_runs` with `new_runs`, which precede all others if there are no old ones.
    pub(super) fn replace_runs(&self, old_runs: &[Arc<Run>], new_runs: Vec<Run>) -> Result<(), StorageError> {
        let (directory, _) = self.get_or_create_files()?;
        let kept_ids: HashSet<_> = new_runs.iter().flat_map(|run| &run.tables).map(|table| table.info.id).collect();
        let manifest_lock = self.manifest_lock.lock();
        let mut runs = self.get_runs().to_vec();
        let start = old_runs.first().map_or(Some(0), |old| runs.iter().position(|run| Arc::ptr_eq(run, old)));
        let start = start.expect("only one merge selects a run");
        runs.splice(start..start + old_runs.len(), new_runs.into_iter().map(Arc::new));
        write_runs(&**directory, &runs)?;
        // Dropping the last reference to a table removes its file, so that happens after the locks are released.
        let _previous_runs = self.set_runs(runs);
        // Another manifest must not be written between the two changes.
        let old_tables = old_runs.iter().flat_map(|run| &run.tables).filter(|table| !kept_ids.contains(&table.info.id));
        old_tables.for_each(|table| table.file.is_listed.store(false, Ordering::Relaxed));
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
