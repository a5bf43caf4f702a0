//! Replays one bucket across its lost updates, for a [salvage](crate::salvage).
//!
//! The entries of a lost update have records of their own, or a pack. The root of the next checkpoint identifies them among
//! those of losing proposals.

use std::borrow::Cow;
use std::ops::Range;

use borsh::BorshDeserialize;
use bucketlog_proof::{
    BucketId, BucketRecord, Checkpoint, CollapsedRun, Digest, Entry, EntryHeader, EntryKind, LogPosition, Primaries,
    PublicKey, SignedCheckpoint,
};
use bucketlog_protocol::StorageError;
use bucketlog_protocol::storage::BucketInfo;
use bytes::Bytes;

use crate::StoreConfig;
use crate::footers::summary::has_signatures;
use crate::index::{BlobState, Head, Tree};
use crate::journal::frame::{Location, RecordKind};
use crate::journal::restoration::scan_history;
use crate::journal::scan::ScanItem;
use crate::pack::{Pack, PackRecord, PackReference};
use crate::record::{EMPTY_ENTRY_RECORD_BYTES, EntrySummary, UpdateRecord, list_deletions};
use crate::recovery::{Recovery, read_record};
use crate::replay_analysis::ReplayAnalysis;
use crate::runs::RunRecord;
use crate::state::{Snapshot, SnapshotId, State};
use crate::store::Shared;

/// The most leaves that are hashed in the search for one lost update's entries.
const MAX_SEARCHED_LEAF_COUNT: usize = 1 << 25;
const MAX_PART_COUNT: usize = 1 << 20;
/// How far before a lost update its entries are searched.
const MAX_STAGING_DISTANCE: u64 = 16 << 30;

/// Fills the empty `tree` from the bucket's records before `journal_end`. Calls `visit_checkpoint` for each readable
/// signed checkpoint, even if other records are unreadable.
pub(crate) fn replay_bucket(
    shared: &Shared,
    config: &StoreConfig,
    tree: Tree,
    bucket: BucketId,
    journal_end: u64,
    visit_checkpoint: impl Fn(&SignedCheckpoint),
) -> Result<(State, Tree), StorageError> {
    let (mut analysis, mut updates) = (ReplayAnalysis::default(), Vec::new());
    scan_bucket(shared, bucket, journal_end, |kind, location, body| {
        analysis.add_record(kind, location, body).ok();
        decode_checkpoint(kind, body).filter(has_signatures).iter().for_each(&visit_checkpoint);
        updates.extend(matches!(kind, RecordKind::Update | RecordKind::PackReference).then_some((kind, location)));
        Ok(())
    })?;
    let mut recovery = Recovery {
        state: State::new(Snapshot::default(), shared.hasher, config.get_head_cache_bytes()),
        tree,
        end: journal_end,
        hasher: shared.hasher,
        seed: shared.journal.seed,
        analysis,
        truncated_buckets: Vec::new(),
        unknown_buckets: Vec::new(),
        gaps: Vec::new(),
        damaged_ranges: Vec::new(),
        unsigned_buckets: Default::default(),
        segments: &shared.journal.segments,
        config,
    };
    // The record that created the bucket may be the lost one.
    let (owner, primaries) = (PublicKey([0; 32]), Primaries([PublicKey([0; 32]); 3]));
    let info = BucketInfo::new(BucketRecord { bucket, owner, epoch: 0, primaries }, 0);
    recovery.replay_update(
        UpdateRecord { info: Some(Cow::Owned(info)), ..build_update(bucket, 0, 0) },
        Location::default(),
    )?;
    let mut replay = BucketReplay { recovery, bucket, updates, unlisted_entries: Vec::new(), is_stopped: false };
    scan_bucket(shared, bucket, journal_end, |kind, location, body| replay.replay_record(kind, location, body))?;
    if replay.recovery.count_row_bytes() as u64 > config.cache_bytes {
        replay.recovery.flush_rows(SnapshotId::default())?;
    }
    Ok((replay.recovery.state, replay.recovery.tree))
}

/// Visits the records of the bucket's current log before `journal_end`, and its later repairs. Unreadable records
/// fail it only at the end.
fn scan_bucket(
    shared: &Shared,
    bucket: BucketId,
    journal_end: u64,
    mut visit_record: impl FnMut(RecordKind, Location, &[u8]) -> Result<(), StorageError>,
) -> Result<(), StorageError> {
    let (journal, positions) = (&shared.journal, shared.get_prefix(&bucket)?.log_start.unwrap_or(0)..journal_end);
    let mut read_error = None;
    let visit_item = |item: ScanItem<'_>| {
        journal.progress.check_failure()?;
        let (kind, location, body) = match item {
            ScanItem::Record { kind, location, body } => (kind, location, body),
            // The entry's header may be intact, and is all that the log's hashes need.
            ScanItem::DamagedEntries { range, prefix } => {
                (RecordKind::Entry, Location { position: range.start, length: EMPTY_ENTRY_RECORD_BYTES }, prefix)
            }
            ScanItem::Unreadable { has_only_entries: false, error, .. } => {
                read_error = Some(error);
                return Ok(());
            }
            _ => return Ok(()),
        };
        let is_selected = positions.contains(&location.position) || kind == RecordKind::Repair;
        if is_selected && body.starts_with(&bucket.0) { visit_record(kind, location, body) } else { Ok(()) }
    };
    let gaps = shared.state.load_known_gaps();
    let needs_entries = |range: Range<u64>| {
        gaps.iter().any(|gap| range.start < gap.end && gap.start < range.end.saturating_add(MAX_STAGING_DISTANCE))
    };
    let end = journal.progress.get_durable_sequence();
    scan_history(&journal.segments, journal.seed, 0..end, needs_entries, visit_item)?;
    read_error.map_or(Ok(()), |error| Err(error.into()))
}

/// Returns the last checkpoint in the `body` of an update or a pack.
fn decode_checkpoint(kind: RecordKind, body: &[u8]) -> Option<SignedCheckpoint> {
    match kind {
        RecordKind::Update => borsh::from_slice::<UpdateRecord>(body).ok()?.checkpoint.map(Cow::into_owned),
        RecordKind::Pack => borsh::from_slice::<PackRecord>(body).ok()?.get_last_checkpoint().cloned(),
        _ => None,
    }
}

struct BucketReplay<'a> {
    recovery: Recovery<'a>,
    bucket: BucketId,
    /// All updates and pack references, in journal order.
    updates: Vec<(RecordKind, Location)>,
    /// The entry records after the log's last one, in journal order. Only delete entries have their blobs.
    unlisted_entries: Vec<(Location, Entry)>,
    /// True once the entries of a lost update were not found.
    is_stopped: bool,
}

/// The first intact record after a lost update.
struct Continuation {
    previous_size: u64,
    /// The position of the record or of its first entry.
    position: u64,
}

enum LogPart {
    Entry { id: Digest, blob_length: u32 },
    Run(CollapsedRun),
}

fn get_part_end((sequence, part): &(u64, LogPart)) -> u64 {
    match part {
        LogPart::Entry { .. } => sequence + 1,
        LogPart::Run(run) => run.bounds.sequences.end,
    }
}

fn list_pack_parts(pack: &Pack, first_sequence: u64) -> Vec<(u64, LogPart)> {
    let rows = pack.list_entries(first_sequence).map(|(_, row)| row);
    (first_sequence..).zip(rows.map(|row| LogPart::Entry { id: row.id, blob_length: row.blob.length })).collect()
}

/// Lists the offsets within `sequences` of the entries that no part covers.
fn list_gap_offsets(sequences: Range<u64>, parts: &[(u64, LogPart)]) -> Vec<usize> {
    let starts = std::iter::once(sequences.start).chain(parts.iter().map(get_part_end));
    let gaps = starts.zip(parts.iter().map(|(sequence, _)| *sequence).chain([sequences.end]));
    gaps.flat_map(|(start, end)| start..end.min(sequences.end))
        .map(|sequence| (sequence - sequences.start) as usize)
        .collect()
}

/// Returns true if `end` and `parts` have the root of `checkpoint`, with `entries` in the gaps between them.
fn matches_checkpoint<'a>(
    checkpoint: &Checkpoint,
    mut end: LogPosition,
    mut entries: impl Iterator<Item = &'a EntryHeader>,
    parts: &[(u64, LogPart)],
) -> bool {
    let mut fill_gap = |end: &mut LogPosition, size: u64| {
        for header in entries.by_ref().take(size.saturating_sub(end.frontier.size()) as usize) {
            end.append_entry(checkpoint.bucket, header.id(), header.blob_length, |_, _| ());
        }
    };
    for (sequence, part) in parts {
        fill_gap(&mut end, *sequence);
        match part {
            // A run or a pack may overlap the next part.
            _ if *sequence != end.frontier.size() || *sequence >= checkpoint.size => (),
            LogPart::Entry { id, blob_length } => end.append_entry(checkpoint.bucket, *id, *blob_length, |_, _| ()),
            LogPart::Run(run) => _ = end.append_run(run, |_, _| ()),
        }
    }
    fill_gap(&mut end, checkpoint.size);
    end.frontier.root() == checkpoint.root
}

impl BucketReplay<'_> {
    fn replay_record(&mut self, kind: RecordKind, location: Location, body: &[u8]) -> Result<(), StorageError> {
        match kind {
            RecordKind::Pack | RecordKind::Run | RecordKind::Repair => {
                self.recovery.replay_record(kind, location, body)?;
            }
            _ if self.is_stopped => (),
            RecordKind::Entry => {
                self.unlisted_entries.extend(decode_unlisted_entry(body).map(|entry| (location, entry)))
            }
            RecordKind::Update => {
                borsh::from_slice(body).map_or(Ok(()), |record| self.replay_update(record, location))?;
            }
            RecordKind::PackReference => {
                borsh::from_slice(body).map_or(Ok(()), |reference| self.replay_reference(reference, location))?;
            }
            _ => (),
        }
        let stripe = self.recovery.state.get_stripe(self.recovery.hasher.hash_bucket(&self.bucket));
        let is_flush_due = stripe.read().memtables.active.get_byte_count() >= self.recovery.config.memtable_bytes;
        if is_flush_due { self.recovery.flush_rows(SnapshotId::default()) } else { Ok(()) }
    }

    fn replay_update(&mut self, mut record: UpdateRecord<'_>, location: Location) -> Result<(), StorageError> {
        if !record.is_log_deleted
            && !record.is_pending_only()
            && !self.recovery.analysis.is_abandoned(&self.bucket, location.position, record.get_end_size())
        {
            record.previous_round = self.restore_entries(&Continuation {
                previous_size: record.previous_size,
                position: record.entries.first().map_or(location, |entry| entry.location).position,
            })?;
        }
        if let Some(last) = record.entries.last() {
            self.unlisted_entries.retain(|(location, _)| location.position > last.location.position);
        }
        self.recovery.replay_update(record, location).map(drop)
    }

    fn replay_reference(&mut self, mut reference: PackReference, location: Location) -> Result<(), StorageError> {
        let (previous_size, position) = (reference.previous_size.0, location.position);
        if !self.recovery.analysis.is_abandoned(&self.bucket, position, previous_size.saturating_add(1)) {
            reference.previous_round.0 = self.restore_entries(&Continuation { previous_size, position })?;
        }
        self.recovery.replay_pack_reference(reference, position)
    }

    /// Extends the log to `next.previous_size` entries if it can, and returns the round of its checkpoint.
    fn restore_entries(&mut self, next: &Continuation) -> Result<u64, StorageError> {
        loop {
            let Some(head) = self.recovery.skip_runs(self.bucket, next.previous_size)? else { return Ok(0) };
            let (size, round) = (head.end.frontier.size(), head.checkpoint.round);
            if size >= next.previous_size || self.is_stopped {
                return Ok(round);
            }
            self.is_stopped = match self.rebuild_update(&head, next)? {
                Some(record) => {
                    !self.recovery.replay_update(record, Location { position: next.position, length: 0 })?
                }
                None => true,
            };
        }
    }

    /// Returns an update that appends the entries between `head` and `next`, or the first run or pack before `next`.
    fn rebuild_update(
        &self,
        head: &Head<'_>,
        next: &Continuation,
    ) -> Result<Option<UpdateRecord<'static>>, StorageError> {
        let size = head.end.frontier.size();
        let mut parts = self.list_replaced_parts(head, size + 1..next.previous_size)?;
        let count = (parts.first().map_or(next.previous_size, |(sequence, _)| *sequence) - size) as usize;
        let end_index = self.unlisted_entries.partition_point(|(location, _)| location.position < next.position);
        let offsets = list_gap_offsets(size..next.previous_size, &parts);
        let checkpoint = self.find_next_checkpoint(head, next, &mut parts)?;
        let find_entries = |offsets: &[usize]| {
            let max_attempt_count = MAX_SEARCHED_LEAF_COUNT.div_ceil(offsets.len() + parts.len());
            let windows = self.unlisted_entries[..end_index].windows(offsets.last()? + 1);
            windows.rev().take(max_attempt_count).find(|window| {
                let headers = offsets.iter().map(|&offset| &window[offset].1.header);
                checkpoint.is_none_or(|checkpoint| matches_checkpoint(&checkpoint, head.end.clone(), headers, &parts))
            })
        };
        // Compaction may have removed the records of the replaced entries from between the others.
        let entries = find_entries(&offsets).or_else(|| find_entries(&Vec::from_iter(0..offsets.len())));
        let summarize_entry = |(location, Entry { header, .. }): &(Location, Entry)| EntrySummary {
            id: header.id(),
            blob: BlobState {
                length: header.blob_length,
                is_deletable: header.kind == EntryKind::Blob,
                deleted_by: None,
            },
            location: *location,
        };
        Ok(entries.map(|entries| &entries[..count]).map(|entries| UpdateRecord {
            entries: entries.iter().map(summarize_entry).collect(),
            deletions: list_deletions(entries.iter().map(|(_, entry)| entry), size),
            ..build_update(self.bucket, size, head.checkpoint.round)
        }))
    }

    /// Extends `parts` with the updates from `next` on, up to the first checkpoint that covers them all, and returns that.
    fn find_next_checkpoint(
        &self,
        head: &Head<'_>,
        next: &Continuation,
        parts: &mut Vec<(u64, LogPart)>,
    ) -> Result<Option<Checkpoint>, StorageError> {
        let (Recovery { analysis, segments, seed, .. }, min_size) =
            (&self.recovery, parts.last().map_or(0, get_part_end).max(next.previous_size));
        let mut size = min_size;
        let to_part = |entry: &EntrySummary| LogPart::Entry { id: entry.id, blob_length: entry.blob.length };
        for &(kind, location) in self.updates.iter().skip_while(|(_, location)| location.position < next.position) {
            let (new_parts, checkpoint) = if kind == RecordKind::Update {
                let Some(record) = read_record::<UpdateRecord>(segments, *seed, kind, location)? else { continue };
                let new_parts = (record.previous_size..).zip(record.entries.iter().map(to_part)).collect();
                (new_parts, record.checkpoint.map(|signed| signed.checkpoint))
            } else if let Some(reference) = read_record::<PackReference>(segments, *seed, kind, location)?
                && let Some(pack) = self.read_pack(head, &reference)?
            {
                let checkpoint = pack.record.get_last_checkpoint().map(|signed| signed.checkpoint);
                (list_pack_parts(&pack, reference.previous_size.0), checkpoint)
            } else {
                continue;
            };
            if !analysis.is_abandoned(&self.bucket, location.position, new_parts.last().map_or(0, get_part_end)) {
                parts.extend(self.list_replaced_parts(head, size..new_parts.first().map_or(0, |part| part.0))?);
                size = size.max(new_parts.last().map_or(0, get_part_end));
                parts.extend(new_parts);
                let checkpoint = checkpoint.filter(|checkpoint| checkpoint.size >= min_size);
                if checkpoint.is_some() || parts.len() >= MAX_PART_COUNT {
                    return Ok(checkpoint);
                }
            }
        }
        Ok(None)
    }

    /// Lists the runs and the packed entries that start within the given sequence numbers.
    fn list_replaced_parts(
        &self,
        head: &Head<'_>,
        Range { start, end }: Range<u64>,
    ) -> Result<Vec<(u64, LogPart)>, StorageError> {
        let Recovery { analysis, segments, seed, .. } = &self.recovery;
        let (mut parts, mut sequence) = (Vec::new(), start);
        while sequence < end && parts.len() < MAX_PART_COUNT {
            if let Some(location) = analysis.find_run(&self.bucket, head.prefix.log_start, sequence)
                && let Some(record) = read_record::<RunRecord>(segments, *seed, RecordKind::Run, location)?
                && record.get_sequences().start >= start
                && let Ok(run) = CollapsedRun::load(record.run.bounds.clone(), |node| record.find_node(node).ok_or(()))
            {
                sequence = run.bounds.sequences.end;
                parts.push((run.bounds.sequences.start, LogPart::Run(run)));
            } else if let Some((pack, _)) = self.recovery.load_pack(&self.bucket, head.prefix.log_start, sequence)? {
                parts.extend(list_pack_parts(&pack, sequence));
                sequence = pack.record.get_sequences().end;
            } else {
                sequence += 1;
            }
        }
        Ok(parts)
    }

    /// Returns the pack of `reference`, or the one that has replaced it.
    fn read_pack(&self, head: &Head<'_>, reference: &PackReference) -> Result<Option<Pack>, StorageError> {
        let Recovery { segments, seed, .. } = self.recovery;
        if let Some(record) = read_record::<PackRecord>(segments, seed, RecordKind::Pack, reference.pack)? {
            return Ok(record.unpack(reference.pack));
        }
        Ok(self
            .recovery
            .load_pack(&self.bucket, head.prefix.log_start, reference.previous_size.0)?
            .map(|found| found.0))
    }
}

/// Returns an update that changes nothing.
fn build_update(bucket: BucketId, previous_size: u64, previous_round: u64) -> UpdateRecord<'static> {
    UpdateRecord { previous_size, previous_round, ..UpdateRecord::new(bucket) }
}

fn decode_unlisted_entry(mut body: &[u8]) -> Option<Entry> {
    let (header, blob_length) = <(EntryHeader, u32)>::deserialize(&mut body).ok()?;
    let blob = body.get(..blob_length as usize).filter(|_| header.kind == EntryKind::Delete);
    Some(Entry { header, blob: Bytes::copy_from_slice(blob.unwrap_or_default()) })
}
