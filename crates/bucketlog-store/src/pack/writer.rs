//! Finds runs of deleted blobs and delete entries, and packs them. Only the holder of the compaction lock calls it.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bucketlog_proof::{BucketId, Frontier, LogPosition};
use bucketlog_protocol::StorageError;

use super::format::PackOrigin;
use super::{Pack, PackRecord};
use crate::StoredCheckpoint;
use crate::index::{BucketKey, EntryRow, HeadPrefix, IndexedEntry, Varint};
use crate::journal::frame::{Location, RecordKind};
use crate::progress::is_device_error;
use crate::record::UpdateRecord;
use crate::store::Shared;

/// A pack takes about 1 KB beyond its entries. So a shorter run that can still grow is packed only if that halves it, and a
/// shorter pack is replaced when it has dead neighbors.
const MIN_OPEN_RUN_LENGTH: u64 = 32;
/// A pack ends with the update that reaches this many entries. The first read of any entry unpacks them all.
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

/// An update whose entries can be packed, or a short pack.
struct Candidate<'a> {
    /// Those of its first and last update.
    positions: RangeInclusive<u64>,
    sequences: Range<u64>,
    origin: PackOrigin,
    checkpoints: Vec<StoredCheckpoint>,
    source: Source<'a>,
}

enum Source<'a> {
    /// The rows of the update's entries.
    Update(&'a [&'a EntryRow]),
    Pack(Arc<Pack>),
}

impl Shared {
    /// Packs the worthwhile runs that contain `sequence` or, if `has_neighbors`, the next entries. Returns the entries that it has examined.
    pub fn pack_runs(&self, bucket: &BucketId, sequence: u64, has_neighbors: bool) -> Result<Range<u64>, StorageError> {
        let Some(head) = self.load_head(bucket)? else { return Ok(0..0) };
        let (prefix, size) = (head.prefix, head.end.frontier.size());
        let checkpoint_position = prefix.checkpoint_location.map_or(0, |location| location.position);
        let end_position = checkpoint_position.min(self.state.global.read().summary.anchors.last_position);
        let key = prefix.get_log_key(self.hasher.hash_bucket(bucket));
        let log = Log { bucket: *bucket, prefix, key, size, end_position };
        let mut examined = sequence.min(size)..size.min(sequence + if has_neighbors { MIN_OPEN_RUN_LENGTH } else { 1 });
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
            let is_required = run.len() as u64 >= if is_open { MIN_OPEN_RUN_LENGTH } else { 2 };
            let mut packs = [None, None];
            for (pack, index) in packs.iter_mut().zip(neighbors) {
                if let Some(index) = index.filter(|&index| statuses.get(index) == Some(&Status::Packed)) {
                    *pack = self.load_short_pack(&log, first_sequence + index as u64)?;
                }
            }
            let rows: Vec<_> = rows[indexes.clone()].iter().filter_map(IndexedEntry::as_row).collect();
            if is_required || self.is_worth_packing(&rows, packs.iter().flatten().count())? {
                self.pack_rows(&log, sequences.start, &rows, packs)?;
            }
            examined.end = examined.end.max(sequences.end);
        }
        Ok(examined)
    }

    /// Reads the rows at `sequences`, and beyond them up to an entry that is not dead. Returns the first one's sequence
    /// number too.
    fn read_whole_runs(&self, log: &Log, sequences: Range<u64>) -> Result<(u64, Vec<IndexedEntry>), StorageError> {
        let mut margin = (sequences.end - sequences.start).max(8);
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

    /// Returns true if a pack of `rows` and of `pack_count` short packs would about halve the space of `rows`. It reads no record.
    ///
    /// A pack takes about the length of a signed checkpoint, and keeps one for each anchor. An update with its entries takes 1.5.
    fn is_worth_packing(&self, rows: &[&EntryRow], pack_count: usize) -> Result<bool, StorageError> {
        let list_updates = || rows.chunk_by(|left, right| left.update == right.update).map(|group| group[0].update);
        let (mut spare_count, mut anchor_position) =
            ((3 * list_updates().count() / 4 + pack_count).saturating_sub(1), 0);
        for Location { position, .. } in list_updates() {
            if position > anchor_position {
                let Some(count) = spare_count.checked_sub(1) else { return Ok(false) };
                (spare_count, anchor_position) =
                    (count, self.find_anchor(position)?.map_or(0, |anchor| anchor.position));
            }
        }
        Ok(true)
    }

    /// Returns the pack of entry `sequence`, if a longer one may replace it.
    fn load_short_pack(&self, log: &Log, sequence: u64) -> Result<Option<Candidate<'static>>, StorageError> {
        let Some(IndexedEntry::Packed(location)) = self.find_indexed_entry(log.key, sequence)? else { return Ok(None) };
        // A log ends with a pack if the update after it was lost.
        let pack = self.try_load_pack(location).ok().filter(|_| log.prefix.checkpoint_location != Some(location));
        Ok(pack.and_then(|pack| {
            let (record, sequences) = (&pack.record, pack.record.get_sequences());
            let origin = record.origin.filter(|_| sequences.end - sequences.start < MIN_OPEN_RUN_LENGTH)?;
            let (positions, checkpoints) = (record.get_update_positions(), record.checkpoints.clone());
            Some(Candidate { positions, sequences, origin, checkpoints, source: Source::Pack(pack) })
        }))
    }

    /// Splits `rows`, which start at `first_sequence`, and the `packs` on each side into runs of whole, consecutive updates,
    /// and packs each.
    fn pack_rows(
        &self,
        log: &Log,
        first_sequence: u64,
        rows: &[&EntryRow],
        [previous_pack, next_pack]: [Option<Candidate<'_>>; 2],
    ) -> Result<(), StorageError> {
        let list_groups = || rows.chunk_by(|left, right| left.update == right.update);
        list_groups().for_each(|group| self.journal.prefetch_bytes(group[0].update));
        let (mut candidates, mut sequence) = (Vec::from_iter(previous_pack), first_sequence);
        let updates = list_groups().map(|group| {
            sequence += group.len() as u64;
            self.load_candidate(log, sequence - group.len() as u64, group)
        });
        for candidate in updates.chain([Ok(next_pack)]) {
            let candidate = candidate?;
            if candidate.as_ref().is_none_or(|candidate| !candidate.can_follow(log, &candidates)) {
                self.write_pack(log, &std::mem::take(&mut candidates))?;
            }
            candidates.extend(candidate);
        }
        self.write_pack(log, &candidates)
    }

    /// Returns the update that appended exactly `rows`, from `sequence` on, unless it has to stay in the journal.
    fn load_candidate<'a>(
        &self,
        log: &Log,
        sequence: u64,
        rows: &'a [&'a EntryRow],
    ) -> Result<Option<Candidate<'a>>, StorageError> {
        let (location, sequences) = (rows[0].update, sequence..sequence + rows.len() as u64);
        let record: UpdateRecord = match self.journal.read_record(RecordKind::Update, location) {
            Err(StorageError::Damaged(_)) => return Ok(None),
            Err(StorageError::Io(error)) if is_device_error(&error) => return Ok(None),
            result => result?,
        };
        let is_whole = (record.previous_size, record.entries.len()) == (sequence, rows.len());
        // A policy entry changes the info. The checkpoint that ends a catch-up also proves earlier updates' entries.
        let is_needed = record.info.is_some() || self.has_catch_up_checkpoint(log.key, sequences.end)?;
        let position = location.position;
        let checkpoint = record.checkpoint.map(|signed| StoredCheckpoint { signed: signed.into_owned(), position });
        Ok((is_whole && !is_needed).then_some(Candidate {
            positions: position..=position,
            sequences,
            origin: PackOrigin { previous_round: Varint(record.previous_round), is_near_quota: record.is_near_quota },
            checkpoints: Vec::from_iter(checkpoint),
            source: Source::Update(rows),
        }))
    }

    /// Journals the pack of `candidates`, unless one of their entries is damaged or a policy entry.
    fn write_pack(&self, log: &Log, candidates: &[Candidate<'_>]) -> Result<(), StorageError> {
        let Some((first, last)) = candidates.first().zip(candidates.last()) else { return Ok(()) };
        let entry_count = last.sequences.end - first.sequences.start;
        if entry_count < 2 || matches!(candidates, [Candidate { source: Source::Pack(_), .. }]) {
            return Ok(());
        }
        let mut entries = Vec::new();
        for candidate in candidates {
            match &candidate.source {
                Source::Update(rows) => entries.extend(self.read_intact_entries(rows)?),
                Source::Pack(pack) => {
                    let packed_entries = pack.list_entries(candidate.sequences.start);
                    entries.extend(packed_entries.map(|(entry, row)| row.to_stored_entry(entry.clone())));
                }
            }
        }
        if (entries.len() as u64) < entry_count {
            return Ok(());
        }
        // A run may have replaced the entries since their rows were read. Damage to the index stops the store by itself.
        let Ok(frontier) = Frontier::load(first.sequences.start, |node| self.get_node(&log.bucket, log.key, node))
        else {
            return Ok(());
        };
        let start = LogPosition { frontier, byte_count: entries[0].byte_offset };
        let is_near_quota = candidates.iter().any(|candidate| candidate.origin.is_near_quota);
        let updates = (*first.positions.start()..=*last.positions.end(), PackOrigin { is_near_quota, ..first.origin });
        let checkpoints = self.select_checkpoints(candidates, is_near_quota)?;
        let (log_id, unix_seconds) = ((log.bucket, log.prefix.log_start), self.retention_clock.get_unix_seconds());
        let Some(record) = PackRecord::new(log_id, updates, start, &entries, checkpoints, unix_seconds) else {
            return Ok(());
        };

        let _row_lock = self.state.lock_rows(log.key);
        if self.get_prefix(&log.bucket)?.log_start != log.prefix.log_start {
            return Ok(());
        }
        // A repair may have moved an entry since its row was read.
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
    fn select_checkpoints(
        &self,
        candidates: &[Candidate<'_>],
        is_near_quota: bool,
    ) -> Result<Vec<StoredCheckpoint>, StorageError> {
        let removed_end = self.state.global.read().summary.anchors.removed_end;
        let (mut checkpoints, mut anchor_position) = (Vec::new(), 0);
        for stored in candidates.iter().flat_map(|candidate| &candidate.checkpoints) {
            if stored.position > anchor_position {
                anchor_position = self.find_anchor(stored.position)?.map_or(removed_end, |anchor| anchor.position);
            } else if !is_near_quota {
                checkpoints.pop();
            }
            checkpoints.push(stored.clone());
        }
        Ok(checkpoints)
    }
}

impl Candidate<'_> {
    /// Returns true if it can be in one pack with `earlier`. Replay skips every update between those of a pack, so none of them
    /// may hold a checkpoint or the latest info.
    fn can_follow(&self, log: &Log, earlier: &[Candidate<'_>]) -> bool {
        let Some((first, last)) = earlier.first().zip(earlier.last()) else { return true };
        let last_checkpoint = last.checkpoints.last().map(|stored| stored.signed.checkpoint);
        let end_round = last_checkpoint.map_or(last.origin.previous_round.0, |checkpoint| checkpoint.round);
        (last.sequences.end, end_round) == (self.sequences.start, self.origin.previous_round.0)
            && !(*last.positions.end()..*self.positions.start()).contains(&log.prefix.info_position)
            && self.sequences.start - first.sequences.start < MAX_PACK_LENGTH
    }
}
