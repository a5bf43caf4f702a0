//! Collapsed runs. One record and one index row replace all records and rows of a run's entries.

use std::collections::BTreeMap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{BucketId, CollapsedRun, Digest, Frontier, LogPosition, NodeId};
use bucketlog_protocol::StorageError;
use bucketlog_protocol::storage::StoredRun;

use crate::Store;
use crate::index::pages::PageBuilder;
use crate::index::{BucketKey, Head, IndexedEntry, Key, Tree, Varint, decode_row};
use crate::journal::frame::{Location, RecordKind};
use crate::journal::segments::Segments;
use crate::progress::{build_input_error, ignore_damage};
use crate::state::State;
use crate::store::Shared;
use crate::stripe::Stripe;

/// The nodes of the runs that were listed last. A range needs each of them, and finding a run takes a scan of the index.
pub(crate) type RunNodeCache = quick_cache::sync::Cache<(BucketKey, NodeId), Digest>;
pub(crate) const CACHED_NODE_COUNT: usize = 16_384;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct RunRecord {
    pub bucket: BucketId,
    /// The `log_start` of the bucket's head.
    pub log_start: Option<u64>,
    pub run: StoredRun,
    /// The level, index and hash of each needed MMR node whose last leaf is in the run.
    nodes: Vec<(u8, Varint, Digest)>,
}

impl RunRecord {
    pub fn get_sequences(&self) -> Range<u64> {
        self.run.bounds.sequences.clone()
    }

    pub fn find_node(&self, node: NodeId) -> Option<Digest> {
        self.nodes.iter().find(|(level, index, _)| (*level, index.0) == (node.level, node.index)).map(|found| found.2)
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct RunRow {
    pub location: Location,
    pub record: RunRecord,
}

/// A run with all that it replaces. The row lock is held from its creation until it is applied.
pub(crate) struct PreparedRun {
    record: RunRecord,
    bucket_key: BucketKey,
    head: Head<'static>,
    replaced_runs: Vec<RunRow>,
    /// By sequence number.
    pub replaced_rows: Vec<(u64, IndexedEntry)>,
    pages: Vec<(Key, PageBuilder)>,
}

impl PreparedRun {
    pub fn new(
        (state, tree): (&State, &Tree),
        bucket_key: BucketKey,
        head: Head<'static>,
        record: RunRecord,
    ) -> Result<Self, StorageError> {
        let (log_key, sequences) = (head.prefix.get_log_key(bucket_key), record.get_sequences());
        let replaced_runs = state.list_runs(tree, log_key, sequences.clone())?;
        let end = sequences.end.min(head.end.frontier.size());
        let (mut replaced_rows, mut start) = (Vec::new(), sequences.start);
        for skipped in replaced_runs.iter().map(|row| row.record.get_sequences()).chain(std::iter::once(end..end)) {
            replaced_rows.extend((start..).zip(state.read_entry_rows(tree, log_key, start..skipped.start)?));
            start = skipped.end;
        }
        let pages = state.shrink_pages(tree, log_key, replaced_rows.iter().map(|row| row.0), &sequences)?;
        Ok(Self { record, bucket_key, head, replaced_runs, replaced_rows, pages })
    }
}

impl State {
    /// Lists the runs of a log that overlap `sequences`, in order.
    pub fn list_runs(
        &self,
        tree: &Tree,
        log_key: BucketKey,
        sequences: Range<u64>,
    ) -> Result<Vec<RunRow>, StorageError> {
        let keys = Key::for_run(log_key, sequences.start.saturating_add(1))..=Key::for_run(log_key, u64::MAX);
        // `None` is a deleted row.
        let mut rows: BTreeMap<Key, Option<RunRow>> = BTreeMap::new();
        for unflushed_rows in self.get_stripe(log_key).read().memtables.list_ordered_rows(&keys) {
            for (key, value) in unflushed_rows {
                let row: Option<RunRow> = (!value.is_empty()).then(|| decode_row(value)).transpose()?;
                if row.as_ref().is_some_and(|row| row.record.get_sequences().start >= sequences.end) {
                    break;
                }
                rows.entry(key).or_insert(row);
            }
        }
        for flushed_row in tree.list_rows(&keys) {
            let row: RunRow = decode_row(&flushed_row?.1)?;
            let Range { start, end } = row.record.get_sequences();
            if start >= sequences.end {
                break;
            }
            rows.entry(Key::for_run(log_key, end)).or_insert(Some(row));
        }
        Ok(rows.into_values().flatten().filter(|row| row.record.get_sequences().start < sequences.end).collect())
    }

    /// Applies the run at `location` to `stripe`, its bucket's. `entry_ids` are those of its `replaced_rows`.
    pub fn apply_run(
        &self,
        segments: &Segments,
        stripe: &mut Stripe,
        prepared: PreparedRun,
        entry_ids: &[Digest],
        location: Location,
    ) -> Result<(), StorageError> {
        let PreparedRun { record, bucket_key, mut head, replaced_runs, replaced_rows, pages } = prepared;
        let (log_key, bounds) = (head.prefix.get_log_key(bucket_key), &record.run.bounds);
        if bounds.sequences.end > head.end.frontier.size() {
            let find_peak = |node| head.end.frontier.list_peaks().find(|peak| peak.0 == node).map(|peak| peak.1);
            let frontier = Frontier::load(bounds.sequences.end, |node| {
                let hash = record.find_node(node).or_else(|| find_peak(node));
                hash.ok_or_else(|| build_input_error(format!("the run {:?} lacks {node:?}", bounds.sequences)))
            })?;
            let byte_count = bounds.bytes.end.max(head.end.byte_count);
            stripe.summary.entry_count =
                stripe.summary.entry_count.wrapping_add(frontier.size() - head.end.frontier.size());
            stripe.summary.blob_bytes = stripe.summary.blob_bytes.wrapping_add(byte_count - head.end.byte_count);
            head.end = LogPosition { frontier, byte_count };
        }
        head.prefix.collapsed_end = head.prefix.collapsed_end.max(bounds.sequences.end);
        self.store_head(stripe, bucket_key, head);

        let (sequences, entries): (Vec<_>, Vec<_>) = replaced_rows.into_iter().unzip();
        stripe.delete_entry_rows(log_key, sequences, entry_ids, &pages);
        let (memtable, usage) = (&mut stripe.memtables.active, &mut self.global.write().summary.usage);
        usage.release_entries(segments, log_key, &entries);
        usage.add_bytes(segments, location.position, location.length);
        for RunRow { location, record } in replaced_runs {
            usage.release_bytes(segments, location.position, location.length);
            memtable.delete_row(Key::for_run(log_key, record.get_sequences().end));
        }
        memtable.insert_row(Key::for_run(log_key, bounds.sequences.end), &RunRow { location, record });
        Ok(())
    }
}

impl Shared {
    pub fn list_runs(&self, log_key: BucketKey, sequences: Range<u64>) -> Result<Vec<RunRow>, StorageError> {
        let rows =
            self.state.list_runs(&self.tree, log_key, sequences).map_err(|error| self.handle_index_error(error))?;
        for &(level, Varint(index), hash) in rows.iter().flat_map(|row| &row.record.nodes) {
            self.run_nodes.insert((log_key, NodeId { level, index }), hash);
        }
        Ok(rows)
    }

    /// Returns `node`, whose last leaf is entry `sequence` of a run, if that run keeps it.
    pub fn find_run_node(
        &self,
        log_key: BucketKey,
        sequence: u64,
        node: NodeId,
    ) -> Result<Option<Digest>, StorageError> {
        self.run_nodes
            .get(&(log_key, node))
            .map_or_else(|| Ok(self.get_run(log_key, sequence)?.find_node(node)), |hash| Ok(Some(hash)))
    }

    /// Returns the run of entry `sequence`, which has no row.
    pub fn get_run(&self, log_key: BucketKey, sequence: u64) -> Result<RunRecord, StorageError> {
        let row = self.list_runs(log_key, sequence..sequence.saturating_add(1))?.pop();
        row.map(|row| row.record).ok_or_else(|| build_input_error(format!("the log has no entry {sequence}")))
    }

    /// Returns the ID of the entry at `sequence`, unless its pack is unreadable. Its ID row then stays, unused.
    pub fn find_entry_id(&self, sequence: u64, entry: &IndexedEntry) -> Option<Digest> {
        entry.find_id(sequence, |location| self.try_load_pack(location).ok())
    }
}

impl Store {
    /// Implements [`bucketlog_protocol::Storage::collapse_run`].
    pub(crate) fn write_run(
        &self,
        bucket: &BucketId,
        start: &LogPosition,
        run: &CollapsedRun,
        collapsed_by: u64,
    ) -> Result<(), StorageError> {
        let (shared, bucket_key) = (&*self.shared, self.shared.hasher.hash_bucket(bucket));
        let _row_lock = shared.state.lock_rows(bucket_key);
        let head = shared.load_head(bucket)?.filter(|head| head.end.frontier.size() >= start.frontier.size());
        let head = head.ok_or_else(|| build_input_error(format!("bucket {bucket} ends before {:?}", run.bounds)))?;
        let (log_key, mut bounds, mut nodes) = (head.prefix.get_log_key(bucket_key), run.bounds.clone(), Vec::new());
        let result = start.clone().append_run(run, |node, hash| nodes.push((node, hash)));
        result.map_err(|error| build_input_error(error.to_string()))?;
        if bounds.sequences.end > head.end.frontier.size() {
            (bounds.sequences.start, bounds.bytes.start) = (head.end.frontier.size(), head.end.byte_count);
        } else {
            // The earliest checkpoint of the preceding entries answers their disputes, and during a copy the latest one
            // answers challenges. So their peaks stay.
            let previous = bounds.sequences.start.checked_sub(1);
            let earliest = previous.map_or(Ok(None), |sequence| self.find_checkpoint_in_log(bucket, log_key, sequence));
            let earliest = ignore_damage(earliest)?.flatten();
            let sizes = earliest.map(|stored| stored.signed.checkpoint.size).into_iter().chain([head.checkpoint.size]);
            for size in sizes.filter(|size| bounds.splits_at(*size)) {
                let frontier = ignore_damage(Frontier::load(size, |node| shared.get_node(bucket, log_key, node)))?;
                nodes.extend(frontier.iter().flat_map(Frontier::list_peaks));
            }
        }
        nodes.retain(|(node, _)| (node.index + 1) << node.level > bounds.sequences.start);
        let nodes = nodes.into_iter().map(|(node, hash)| (node.level, Varint(node.index), hash)).collect();
        let run = StoredRun { bounds, collapsed_by };
        let record = RunRecord { bucket: *bucket, log_start: head.prefix.log_start, run, nodes };
        let prepared = PreparedRun::new((&shared.state, &shared.tree), bucket_key, head, record)
            .map_err(|error| shared.handle_index_error(error))?;
        let rows = prepared.replaced_rows.iter();
        let entry_ids: Vec<_> = rows.filter_map(|(sequence, entry)| shared.find_entry_id(*sequence, entry)).collect();

        let mut stripe = shared.state.get_stripe(bucket_key).write();
        let location = shared.journal.start_append()?.append_record(RecordKind::Run, &prepared.record);
        let previous_byte_count = stripe.memtables.active.get_byte_count();
        shared.state.apply_run(&shared.journal.segments, &mut stripe, prepared, &entry_ids, location)?;
        shared.journal_compactor.signal.request_work();
        shared.schedule_flush(stripe.memtables.active.get_byte_count() - previous_byte_count);
        Ok(())
    }
}
