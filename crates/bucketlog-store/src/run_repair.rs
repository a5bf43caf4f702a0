//! Writes a lost run again from its collapse entry.
//!
//! Without the run, the rows of its entries point to records that compaction has removed, and that no peer has any more.

use bucketlog_proof::{BucketId, Collapse, CollapsedRun, Entry, Frontier, LogPosition, RunBounds};
use bucketlog_protocol::{LogReader, StorageError};

use crate::directory::Marker;
use crate::progress::ignore_damage;
use crate::{Loss, Store};

const STEP_ROW_COUNT: u64 = 4096;

impl Store {
    /// Restores the runs of every bucket with lost state. Call it before any shard writes.
    pub(crate) fn restore_lost_runs(&self) -> Result<(), StorageError> {
        let buckets = match self.get_loss() {
            Loss::Buckets(buckets) => Vec::from_iter(buckets),
            Loss::Unknown => self.list_buckets(None, usize::MAX)?,
        };
        buckets.iter().try_for_each(|bucket| self.restore_runs(bucket))
    }

    /// Stops the store if `entry`, which was repaired at `sequence`, lists a lost run. The next start restores that.
    pub(crate) fn check_runs(&self, bucket: &BucketId, sequence: u64, entry: &Entry) -> Result<(), StorageError> {
        for bounds in Collapse::from_entry(entry).unwrap_or_default().runs {
            if !self.has_run(bucket, &bounds, sequence)? {
                self.sync_journal()?;
                let error = StorageError::Damaged(format!("bucket {bucket} lacks the run {:?}", bounds.sequences));
                return Err(self
                    .shared
                    .handle_damage(error, |directory| directory.set_marker(Marker::LostBucket(*bucket))));
            }
        }
        Ok(())
    }

    fn has_run(&self, bucket: &BucketId, bounds: &RunBounds, collapsed_by: u64) -> Result<bool, StorageError> {
        Ok(self.list_runs(bucket, bounds.sequences.clone())?.iter().any(|run| run.collapsed_by >= collapsed_by))
    }

    /// Visits the latest collapse entry first, because its runs may replace those of earlier ones.
    fn restore_runs(&self, bucket: &BucketId) -> Result<(), StorageError> {
        let head = self.shared.load_head(bucket)?.filter(|head| head.info.horizon.collapse_count > 0);
        let (log_key, mut end) = (self.shared.get_log_key(bucket)?, head.map_or(0, |head| head.end.frontier.size()));
        while end > 0 {
            let start = end.saturating_sub(STEP_ROW_COUNT);
            for (sequence, row) in
                (start..end).rev().zip(self.shared.read_entry_rows(log_key, start..end)?.iter().rev())
            {
                let Some(row) = row.as_row().filter(|row| !row.blob.is_deletable) else { continue };
                let stored = self.shared.read_intact_entries(&[row])?.pop();
                if stored.is_none() {
                    // The repair of a damaged entry restores its runs. One that the disk fails to read may never need a repair.
                    self.shared.journal.read_bytes(row.location)?;
                }
                for bounds in stored.and_then(|stored| Collapse::from_entry(&stored.entry)).unwrap_or_default().runs {
                    ignore_damage(self.restore_run(bucket, bounds, sequence))?;
                }
            }
            end = start;
        }
        Ok(())
    }

    fn restore_run(&self, bucket: &BucketId, bounds: RunBounds, collapsed_by: u64) -> Result<(), StorageError> {
        if self.has_run(bucket, &bounds, collapsed_by)? {
            return Ok(());
        }
        tracing::warn!(%bucket, sequences = ?bounds.sequences, "restoring a lost run from its collapse entry");
        let get_node = |node| self.get_node(bucket, node);
        let start =
            LogPosition { frontier: Frontier::load(bounds.sequences.start, get_node)?, byte_count: bounds.bytes.start };
        self.write_run(bucket, &start, &CollapsedRun::load(bounds, get_node)?, collapsed_by)
    }
}
