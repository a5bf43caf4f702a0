//! The steps of a merge. Each moves the lowest keys of the inputs into one new table of the output, atomically.
//!
//! The output follows its inputs in the list of runs, and has no key that they still have. So a read needs no special case,
//! and a restart continues the merge.

use std::sync::Arc;

use bucketlog_protocol::StorageError;
use parking_lot::MutexGuard;

use super::manifest::Run;
use super::merge::MergeCursor;
use super::run_writer::RunWriter;
use super::tiers::Merge;
use super::{Key, Tree};
use crate::budget::DiskBudget;

/// A step that drops most of its rows ends after one row for this many bytes of a table.
const TABLE_BYTES_PER_READ_ROW: u64 = 4;

impl Tree {
    /// Adds the output of `merge`, unless it exists. Returns the inputs, followed by the output.
    pub(super) fn start_merge(&self, _manifest_lock: &MutexGuard<'_, ()>, merge: &Merge) -> Vec<Arc<Run>> {
        let mut runs = self.get_runs().to_vec();
        if let Some(tier) = merge.new_tier {
            let inputs = &mut runs[merge.inputs.clone()];
            let output = Run {
                tier,
                input_count: inputs.len(),
                end_position: inputs.iter().map(|run| run.end_position).max().unwrap_or(0),
                obsolete_count: inputs.iter().map(|run| run.obsolete_count).sum(),
                ..Run::default()
            };
            // The inputs of a merge of all runs must not count as the first tier's backlog.
            if merge.is_purge {
                inputs.iter_mut().for_each(|run| *run = Arc::new(Run { tier, ..Run::clone(run) }));
            }
            runs.insert(merge.inputs.end, Arc::new(output));
            self.set_runs(runs.clone());
        }
        runs[merge.inputs.start..=merge.inputs.end].to_vec()
    }

    /// Writes the next table, of about `table_bytes`, of the merge with the `runs` from [`Self::start_merge`].
    pub(super) fn continue_merge(
        &self,
        runs: &[Arc<Run>],
        table_bytes: u64,
        budget: Option<&DiskBudget>,
    ) -> Result<(), StorageError> {
        let (output, inputs) = runs.split_last().expect("a merge has an output");
        // No older row can need a tombstone.
        let is_oldest = self.get_runs().last().is_some_and(|oldest| Arc::ptr_eq(oldest, output));
        let mut writer = RunWriter::new(self.get_files()?, &self.is_closing, budget);
        let mut cursor = MergeCursor::new(inputs, &(Key::default()..=Key::MAX), false)?;
        let mut read_count = 0;
        let next_key = loop {
            let Some(row) = cursor.read_next_row()? else { break None };
            if read_count > 0
                && (writer.get_byte_count() >= table_bytes || read_count >= table_bytes / TABLE_BYTES_PER_READ_ROW)
            {
                break Some(row.key);
            }
            if !(is_oldest && row.value().is_empty()) {
                writer.add_row(row.key, row.value())?;
            }
            read_count += 1;
        };
        let mut output = Run::clone(output);
        output.tables.extend(writer.finish()?);
        output.obsolete_count = if is_oldest { 0 } else { output.obsolete_count.saturating_sub(cursor.obsolete_count) };
        let new_runs = match next_key {
            Some(key) => inputs.iter().map(|run| run.remove_rows_before(key)).chain([output]).collect(),
            None if output.tables.is_empty() => Vec::new(),
            None => vec![Run { input_count: 0, ..output }],
        };
        self.replace_runs(runs, new_runs)
    }
}
