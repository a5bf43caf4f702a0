//! Finds runs of deleted blobs and delete entries, and packs them. Only the holder of the compaction lock calls it.

use std::ops::Range;

use bucketlog_proof::{BucketId, Frontier, LogPosition};
use bucketlog_protocol::StorageError;

use super::PackRecord;
use crate::StoredCheckpoint;
use crate::index::{BucketKey, EntryRow, HeadPrefix, IndexedEntry};
use crate::journal::frame::{Location, RecordKind};
use crate::progress::is_device_error;
use crate::record::UpdateRecord;
use crate::store::Shared;

/// A shorter run waits until its neighbors are deleted, because a pack takes about 1 KB beyond its entries.
const MIN_OPEN_RUN_LENGTH: u64 = 32;
/// A pack ends with the update that reaches this many entries. Reading any entry unpacks them all.
const MAX_PACK_LENGTH: u64 = 256;
/// The most rows that are read on each side of an entry. It exceeds the entries of one update.
const MAX_SEARCH_LENGTH: u64 = 2 * bucketlog_proof::limits::MAX_ROUND_ENTRIES as u64;

/// A bucket's log at the start of a search.
struct Log {
    bucket: BucketId,
    prefix: HeadPrefix,
    key: BucketKey,
    size: u64,
    /// Updates from this position on lack an anchor or a later checkpoint, and are not packed yet.
    end_position: u64,
}

/// Whether an entry can be packed.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Status {
    /// In a pack or in a collapsed run.
    Packed,
    /// A deleted blob, a delete entry or a policy entry.
    Dead,
    /// It may become dead later.
    Live,
}

impl Log {
    fn get_status(&self, entry: &IndexedEntry) -> Status {
        let Some(row) = entry.as_row() else { return Status::Packed };
        let is_dead = row.blob.deleted_by.map_or(!row.blob.is_deletable, |sequence| sequence < self.size);
        if is_dead && row.update.position < self.end_position { Status::Dead } else { Status::Live }
    }
}

/// An update whose entries can be packed.
struct Candidate {
    location: Location,
    record: UpdateRecord<'static>,
}

impl Shared {
    /// Packs the worthwhile runs that contain `sequence` or the next entries. Returns the entries that it has examined.
    pub fn pack_runs(&self, bucket: &BucketId, sequence: u64) -> Result<Range<u64>, StorageError> {
        let Some(head) = self.load_head(bucket)? else { return Ok(0..0) };
        let (prefix, size) = (head.prefix, head.end.frontier.size());
        let checkpoint_position = prefix.checkpoint_location.map_or(0, |location| location.position);
        let end_position = checkpoint_position.min(self.state.global.read().summary.anchors.last_position);
        let key = prefix.get_log_key(self.hasher.hash_bucket(bucket));
        let log = Log { bucket: *bucket, prefix, key, size, end_position };
        let mut examined = sequence.min(size)..size.min(sequence + MIN_OPEN_RUN_LENGTH);
        let (first_sequence, rows) = self.read_whole_runs(&log, examined.clone())?;
        let statuses: Vec<_> = rows.iter().map(|row| log.get_status(row)).collect();
        let mut indexes = 0..0;
        for run in statuses.chunk_by(PartialEq::eq) {
            indexes = indexes.end..indexes.end + run.len();
            let sequences = first_sequence + indexes.start as u64..first_sequence + indexes.end as u64;
            if run[0] != Status::Dead || sequences.end <= examined.start || sequences.start >= examined.end {
                continue;
            }
            let neighbors = [indexes.start.checked_sub(1), Some(indexes.end)];
            let is_open = neighbors.into_iter().flatten().any(|index| statuses.get(index) == Some(&Status::Live));
            if run.len() as u64 >= if is_open { MIN_OPEN_RUN_LENGTH } else { 2 } {
                let rows: Vec<_> = rows[indexes.clone()].iter().filter_map(IndexedEntry::as_row).collect();
                self.pack_rows(&log, sequences.start, &rows)?;
            }
            examined.end = examined.end.max(sequences.end);
        }
        Ok(examined)
    }

    /// Reads the rows at `sequences`, and beyond them up to an entry that is not dead. Returns the first one's sequence
    /// number too.
    fn read_whole_runs(&self, log: &Log, sequences: Range<u64>) -> Result<(u64, Vec<IndexedEntry>), StorageError> {
        let mut margin = MIN_OPEN_RUN_LENGTH;
        loop {
            let (start, end) = (sequences.start.saturating_sub(margin), log.size.min(sequences.end + margin));
            let rows = self.read_entry_rows(log.key, start..end)?;
            let has_boundary = |rows: &[IndexedEntry]| rows.iter().any(|row| log.get_status(row) != Status::Dead);
            let is_start_known = start == 0 || has_boundary(&rows[..(sequences.start - start) as usize]);
            let is_end_known = end == log.size || has_boundary(&rows[(sequences.end - start) as usize..]);
            if (is_start_known && is_end_known) || margin >= MAX_SEARCH_LENGTH {
                return Ok((start, rows));
            }
            margin *= 4;
        }
    }

    /// Splits `rows`, which start at `first_sequence`, into runs of whole, consecutive updates, and packs each.
    fn pack_rows(&self, log: &Log, first_sequence: u64, rows: &[&EntryRow]) -> Result<(), StorageError> {
        let list_groups = || rows.chunk_by(|left, right| left.update == right.update);
        list_groups().for_each(|group| self.journal.prefetch_bytes(group[0].update));
        let (mut candidates, mut sequence) = (Vec::<Candidate>::new(), first_sequence);
        let write_pack = |candidates: &[Candidate]| {
            let Some((first, last)) = candidates.first().zip(candidates.last()) else { return Ok(()) };
            let indexes = [first.record.previous_size, last.get_end().0].map(|size| (size - first_sequence) as usize);
            self.write_pack(log, candidates, &rows[indexes[0]..indexes[1]])
        };
        for group in list_groups() {
            let candidate = self.load_candidate(log, sequence, group)?;
            sequence += group.len() as u64;
            if candidate.as_ref().is_none_or(|candidate| !candidate.can_follow(log, &candidates)) {
                write_pack(&std::mem::take(&mut candidates))?;
            }
            candidates.extend(candidate);
        }
        write_pack(&candidates)
    }

    /// Returns the update that appended exactly `rows`, from `sequence` on, unless it has to stay in the journal.
    fn load_candidate(&self, log: &Log, sequence: u64, rows: &[&EntryRow]) -> Result<Option<Candidate>, StorageError> {
        let location = rows[0].update;
        let record: UpdateRecord = match self.journal.read_record(RecordKind::Update, location) {
            Err(StorageError::Damaged(_)) => return Ok(None),
            Err(StorageError::Io(error)) if is_device_error(&error) => return Ok(None),
            result => result?,
        };
        let is_whole = (record.previous_size, record.entries.len()) == (sequence, rows.len());
        // A policy entry changes the info. The checkpoint that ends a catch-up also proves earlier updates' entries.
        let is_needed = record.info.is_some() || self.has_catch_up_checkpoint(log.key, sequence + rows.len() as u64)?;
        Ok((is_whole && !is_needed).then_some(Candidate { location, record }))
    }

    /// Journals the pack of `candidates`, whose entries have `rows`, unless one of those is damaged or a policy entry.
    fn write_pack(&self, log: &Log, candidates: &[Candidate], rows: &[&EntryRow]) -> Result<(), StorageError> {
        let (first, last) = (&candidates[0], &candidates[candidates.len() - 1]);
        let entries = self.read_intact_entries(rows)?;
        if rows.len() < 2 || entries.len() < rows.len() {
            return Ok(());
        }
        // A run may have replaced the entries since `rows` were read. Damage to the index stops the store by itself.
        let Ok(frontier) = Frontier::load(first.record.previous_size, |node| self.get_node(&log.bucket, log.key, node))
        else {
            return Ok(());
        };
        let start = LogPosition { frontier, byte_count: rows[0].byte_offset };
        let (positions, checkpoints) =
            (first.location.position..=last.location.position, self.select_checkpoints(candidates)?);
        let (log_id, unix_seconds) = ((log.bucket, log.prefix.log_start), self.retention_clock.get_unix_seconds());
        let Some(record) = PackRecord::new(log_id, positions, start, &entries, checkpoints, unix_seconds) else {
            return Ok(());
        };

        let _row_lock = self.state.lock_rows(log.key);
        if self.get_prefix(&log.bucket)?.log_start != log.prefix.log_start {
            return Ok(());
        }
        // A repair may have moved an entry since `rows` were read.
        let replaced_rows = self.read_entry_rows(log.key, record.get_sequences())?;
        if replaced_rows.contains(&IndexedEntry::Absent) {
            return Ok(());
        }
        let mut stripe = self.state.get_stripe(log.key).write();
        let location = self.journal.start_append()?.append_record(RecordKind::Pack, &record);
        self.state.global.write().add_pack(&self.journal.segments, log.key, &record, location, &replaced_rows);
        let previous_byte_count = stripe.memtables.active.get_byte_count();
        stripe.apply_pack(log.key, &record, location, &replaced_rows);
        self.schedule_flush(stripe.memtables.active.get_byte_count() - previous_byte_count);
        Ok(())
    }

    /// Returns the checkpoints that may answer a dispute.
    ///
    /// The last one in each anchor proves as much about the time of the earlier entries as their own do. Near the
    /// quota, any one may be the only proof that another entry did not fit.
    fn select_checkpoints(&self, candidates: &[Candidate]) -> Result<Vec<StoredCheckpoint>, StorageError> {
        let is_near_quota = candidates.iter().any(|candidate| candidate.record.is_near_quota);
        let removed_end = self.state.global.read().summary.anchors.removed_end;
        let (mut checkpoints, mut anchor_position) = (Vec::new(), 0);
        for &Candidate { location: Location { position, .. }, ref record } in candidates {
            let Some(signed) = record.checkpoint.as_deref() else { continue };
            if position > anchor_position {
                anchor_position = self.find_anchor(position)?.map_or(removed_end, |anchor| anchor.position);
            } else if !is_near_quota {
                checkpoints.pop();
            }
            checkpoints.push(StoredCheckpoint { signed: signed.clone(), position });
        }
        Ok(checkpoints)
    }
}

impl Candidate {
    /// Returns the log's size and round after the update.
    fn get_end(&self) -> (u64, u64) {
        let UpdateRecord { previous_size, previous_round, entries, checkpoint, .. } = &self.record;
        let round = checkpoint.as_ref().map_or(*previous_round, |signed| signed.checkpoint.round);
        (previous_size + entries.len() as u64, round)
    }

    /// Returns true if the update can be in one pack with `earlier`. Replay skips every update between those of a pack,
    /// so none of them may hold a checkpoint or the latest info.
    fn can_follow(&self, log: &Log, earlier: &[Self]) -> bool {
        let Some((first, last)) = earlier.first().zip(earlier.last()) else { return true };
        last.get_end() == (self.record.previous_size, self.record.previous_round)
            && !(last.location.position..self.location.position).contains(&log.prefix.info_position)
            && self.record.previous_size - first.record.previous_size < MAX_PACK_LENGTH
    }
}
