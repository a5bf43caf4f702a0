//! Replays logs from which compaction has removed the updates of collapsed runs.
//!
//! A run's record follows the updates that come after the run in the log. So replay takes the runs from its
//! [first pass](crate::replay_analysis), and applies each as soon as a log needs it.

use std::sync::Arc;

use bucketlog_proof::BucketId;
use bucketlog_protocol::StorageError;
use foldhash::HashMap;

use crate::index::Head;
use crate::journal::frame::{Location, RecordKind};
use crate::pack::{Pack, PackRecord};
use crate::recovery::{Recovery, read_record};
use crate::runs::{PreparedRun, RunRecord};

impl Recovery<'_> {
    /// Applies `record` unless its log ends before it, or a later run has replaced it.
    pub fn replay_run(&mut self, record: RunRecord, location: Location) -> Result<(), StorageError> {
        let (bucket_key, sequences) = (self.hasher.hash_bucket(&record.bucket), record.get_sequences());
        let head = self.state.load_head(&self.tree, bucket_key, record.bucket)?;
        let is_reached =
            |head: &Head| head.prefix.log_start == record.log_start && head.end.frontier.size() >= sequences.start;
        let Some(head) = head.filter(|head| is_reached(head) && !sequences.is_empty()) else { return Ok(()) };
        let runs = self.state.list_runs(&self.tree, head.prefix.get_log_key(bucket_key), sequences)?;
        if runs.iter().any(|row| row.location.position >= location.position) {
            return Ok(());
        }
        let prepared = PreparedRun::new((&self.state, &self.tree), bucket_key, head, record)?;
        let mut packs = HashMap::default();
        let mut load_pack = |location: Location| {
            let read_pack = || {
                read_record::<PackRecord>(self.segments, self.seed, RecordKind::Pack, location).ok()??.unpack(location)
            };
            packs.entry(location.position).or_insert_with(|| read_pack().map(Arc::new)).clone()
        };
        let rows = prepared.replaced_rows.iter();
        let entry_ids: Vec<_> = rows.filter_map(|(sequence, entry)| entry.find_id(*sequence, &mut load_pack)).collect();
        self.state.apply_run(
            self.segments,
            &mut self.state.get_stripe(bucket_key).write(),
            prepared,
            &entry_ids,
            location,
        )
    }

    /// Returns the latest pack that contains entry `sequence`.
    pub fn load_pack(
        &self,
        bucket: &BucketId,
        log_start: Option<u64>,
        sequence: u64,
    ) -> Result<Option<(Pack, Location)>, StorageError> {
        let Some(location) = self.analysis.find_pack(bucket, log_start, sequence) else { return Ok(None) };
        let record = read_record::<PackRecord>(self.segments, self.seed, RecordKind::Pack, location)?;
        Ok(record.and_then(|record| Some((record.unpack(location)?, location))))
    }

    /// Extends the bucket's log toward `size` entries with runs and packs whose records follow, and returns its head.
    pub fn skip_runs(&mut self, bucket: BucketId, size: u64) -> Result<Option<Head<'static>>, StorageError> {
        let mut previous_size = None;
        loop {
            let head = self.state.load_head(&self.tree, self.hasher.hash_bucket(&bucket), bucket)?;
            let Some((log_start, log_size)) =
                head.as_ref().map(|head| (head.prefix.log_start, head.end.frontier.size()))
            else {
                return Ok(None);
            };
            if log_size >= size || previous_size.replace(log_size) == Some(log_size) {
                return Ok(head);
            }
            if let Some(location) = self.analysis.find_run(&bucket, log_start, log_size)
                && let Some(record) = read_record(self.segments, self.seed, RecordKind::Run, location)?
            {
                self.replay_run(record, location)?;
            } else if let Some(((pack, location), head)) = self.load_pack(&bucket, log_start, log_size)?.zip(head) {
                self.append_pack(head, &pack, location)?;
            }
        }
    }
}
