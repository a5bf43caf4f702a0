//! Reads several runs as one.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bucketlog_protocol::StorageError;
use smallvec::SmallVec;

use super::block::{BlockCursor, KeyHash};
use super::manifest::Run;
use super::table::TableCursor;
use super::{Key, Table};

/// A longer scan seeks in every run.
const MAX_FILTERED_GROUP_COUNT: usize = 4;

/// Visits the newest row of each key in a range, deleted ones included.
pub(super) struct MergeCursor {
    cursors: Vec<RunCursor>,
    /// The key of each cursor that has not ended, and its index. A newer run has a lower index.
    heap: BinaryHeap<Reverse<(Key, usize)>>,
    last_key: Key,
    /// The key of the previous result.
    current_key: Option<Key>,
    is_cached: bool,
    /// The rows so far that a newer one hides, and that [`Run::obsolete_count`] counts.
    pub obsolete_count: u64,
}

struct RunCursor {
    run: Arc<Run>,
    table_index: usize,
    table: TableCursor,
}

impl MergeCursor {
    /// `runs` has the newest first. Unless `is_cached`, reads bypass the block cache.
    pub fn new<'a>(
        runs: impl IntoIterator<Item = &'a Arc<Run>>,
        keys: &RangeInclusive<Key>,
        is_cached: bool,
    ) -> Result<Self, StorageError> {
        let (mut cursors, mut heap) = (Vec::new(), BinaryHeap::new());
        let groups = list_groups(keys);
        for run in runs.into_iter().filter(|run| run.start_key <= *keys.end()) {
            let Some(first_key) = skip_absent_groups(run, keys, &groups)? else { continue };
            let table_index = run.find_table(&first_key);
            if let Some(table) = run.tables.get(table_index).filter(|table| table.info.first_key <= *keys.end()) {
                let table = TableCursor::seek(table, &first_key, is_cached)?;
                heap.push(Reverse((table.row.key, cursors.len())));
                cursors.push(RunCursor { run: Arc::clone(run), table_index, table });
            }
        }
        Ok(Self { cursors, heap, last_key: *keys.end(), current_key: None, is_cached, obsolete_count: 0 })
    }

    #[inline]
    pub fn read_next_row(&mut self) -> Result<Option<&BlockCursor>, StorageError> {
        // The block after the range's last row is not read.
        if self.current_key == Some(self.last_key) {
            return Ok(None);
        }
        let mut is_hidden = false;
        while let Some(mut first) = self.heap.peek_mut() {
            let Reverse((key, index)) = *first;
            if Some(key) != self.current_key {
                self.current_key = Some(key.min(self.last_key));
                return Ok((key <= self.last_key).then(|| &self.cursors[index].table.row));
            }
            self.obsolete_count += u64::from(is_hidden && Table::counts_obsolete_rows(key.get_table_index()));
            is_hidden = true;
            let cursor = &mut self.cursors[index];
            match cursor.advance(self.is_cached)? {
                true => first.0.0 = cursor.table.row.key,
                false => _ = PeekMut::pop(first),
            }
        }
        Ok(None)
    }
}

/// Lists the first key of `keys` in each of their [groups](Key::get_group), with its hash. Lists none if filters are of no use.
fn list_groups(keys: &RangeInclusive<Key>) -> SmallVec<[(Key, KeyHash); MAX_FILTERED_GROUP_COUNT]> {
    let (mut groups, mut key) = (SmallVec::new(), *keys.start());
    while let Some(group) = key.get_group().filter(|_| groups.len() < MAX_FILTERED_GROUP_COUNT) {
        groups.push((key, KeyHash::for_group(group.start())));
        match group.end().get_sequence().checked_add(1) {
            _ if keys.end() <= group.end() => return groups,
            Some(sequence) => key = key.with_sequence(sequence),
            None => break,
        }
    }
    SmallVec::new()
}

/// Returns the first of `keys` that `run` may have.
fn skip_absent_groups(
    run: &Run,
    keys: &RangeInclusive<Key>,
    groups: &[(Key, KeyHash)],
) -> Result<Option<Key>, StorageError> {
    for (key, hash) in groups {
        let table = run.tables.get(run.find_table(key)).filter(|table| table.info.first_key <= *keys.end());
        if table.map_or(Ok(false), |table| table.may_have_group(key, *hash))? {
            return Ok(Some(run.start_key.max(*key)));
        }
    }
    Ok(groups.is_empty().then(|| run.start_key.max(*keys.start())))
}

impl RunCursor {
    /// Returns false at the end of the run.
    #[inline]
    fn advance(&mut self, is_cached: bool) -> Result<bool, StorageError> {
        if !self.table.advance()? {
            self.table_index += 1;
            let Some(table) = self.run.tables.get(self.table_index) else { return Ok(false) };
            self.table = TableCursor::seek(table, &Key::default(), is_cached)?;
        }
        Ok(true)
    }
}
