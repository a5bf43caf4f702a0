//! Decides what compaction keeps of each record of one segment, and packs the deleted entries that it meets.

use std::borrow::Cow;
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::Ordering;

use borsh::BorshDeserialize;
use bucketlog_proof::{BucketId, EntryHeader, encode};
use bucketlog_protocol::StorageError;
use foldhash::{HashMap, HashSet};

use crate::index::{IndexedEntry, Varint};
use crate::journal::frame::{HEADER_BYTES, Location, RecordKind};
use crate::pack::{PackRecord, PackReference};
use crate::record::{EMPTY_ENTRY_RECORD_BYTES, MetadataRecord, UpdateRecord};
use crate::runs::RunRecord;
use crate::store::Shared;

const MIN_UPDATES_PER_SNAPSHOT: usize = 256;

/// What takes a record's position. It is never longer than the record.
pub(crate) type Retained<'a> = Option<(RecordKind, Cow<'a, [u8]>)>;

pub(crate) struct Retention<'a> {
    shared: &'a Shared,
    /// False for a segment on a bulk disk, where a pack would take a seek for each entry.
    may_pack: bool,
    /// For each bucket, the entries that were last examined for packing.
    examined_runs: HashMap<BucketId, Range<u64>>,
    /// By a pack's position, the positions of the updates that it replaces.
    packed_updates: HashMap<u64, RangeInclusive<u64>>,
    /// The positions of the packs that have a reference since the last point at which replay can start.
    referenced_packs: HashSet<u64>,
    /// The updates and their entries that were kept since the last index snapshot.
    update_count: usize,
}

impl<'a> Retention<'a> {
    pub fn new(shared: &'a Shared, may_pack: bool) -> Self {
        let (examined_runs, packed_updates, referenced_packs) = Default::default();
        Self {
            shared,
            may_pack,
            examined_runs,
            packed_updates,
            referenced_packs,
            update_count: MIN_UPDATES_PER_SNAPSHOT,
        }
    }

    /// Call it for the segment's records in order. A record that cannot be decoded is kept.
    pub fn retain_record<'b>(
        &mut self,
        kind: RecordKind,
        position: u64,
        body: &'b [u8],
    ) -> Result<Retained<'b>, StorageError> {
        let whole_record = Some((kind, Cow::Borrowed(body)));
        macro_rules! decode_body {
            () => {
                match BorshDeserialize::deserialize(&mut { body }) {
                    Ok(record) => record,
                    Err(_) => return Ok(whole_record),
                }
            };
        }
        Ok(match kind {
            RecordKind::Identity | RecordKind::Commit => None,
            RecordKind::Entry => self.retain_entry(&decode_body!(), position, body)?.map(|body| (kind, body)),
            RecordKind::Update => {
                let record = decode_body!();
                let retained = self.retain_update(&record, position, whole_record)?;
                self.update_count += if retained.is_some() { 1 + record.entries.len() } else { 0 };
                retained
            }
            // A salvage may need it, although the index has no row for it.
            RecordKind::Pack | RecordKind::PackReference | RecordKind::Run
                if self.shared.find_truncation(&decode_body!())?.is_some() =>
            {
                whole_record
            }
            RecordKind::Pack => self.retain_pack(decode_body!(), position)?.map(|body| (kind, body.into())),
            RecordKind::PackReference => {
                let PackReference { bucket, previous_size, pack, .. } = decode_body!();
                let current_pack = self.find_pack(&bucket, position, previous_size.0..previous_size.0 + 1)?;
                let is_needed = match current_pack.filter(|current| current.position > pack.position) {
                    // A longer pack has replaced its pack, and needs one reference.
                    Some(current) if self.is_update_packed(current, position)? => {
                        self.referenced_packs.insert(current.position)
                    }
                    _ => {
                        self.referenced_packs.insert(pack.position);
                        current_pack == Some(pack)
                            || match self.shared.journal.read_record(RecordKind::Pack, pack) {
                                Err(StorageError::Damaged(_)) => false,
                                record => self.is_pack_current(&record?, pack.position)?,
                            }
                    }
                };
                self.update_count += usize::from(is_needed);
                whole_record.filter(|_| is_needed)
            }
            RecordKind::Run => {
                let record: RunRecord = decode_body!();
                let Some(log_key) = self.shared.find_log_key(&record.bucket, position)? else { return Ok(None) };
                let rows = self.shared.list_runs(log_key, record.get_sequences())?;
                whole_record.filter(|_| rows.iter().any(|row| row.location.position == position))
            }
            RecordKind::Bulk => whole_record.filter(|_| self.shared.is_bulk_record_needed(position, body)),
            RecordKind::Metadata => {
                let record: MetadataRecord = decode_body!();
                let current = &self.shared.state.global.read().summary.metadata;
                // The deletion of a key stays, because an earlier segment may still set that key.
                let is_needed = record.iter().any(|(key, value)| value.is_none() || value.as_ref() == current.get(key));
                whole_record.filter(|_| is_needed)
            }
            RecordKind::Anchor | RecordKind::AnchorChunk | RecordKind::AnchorConfirmation => {
                whole_record.filter(|_| position >= self.shared.state.global.read().summary.anchors.removed_end)
            }
            RecordKind::IndexSnapshot => {
                // Those before the index's own only make a rebuild flush its rows.
                let end = position + (HEADER_BYTES + body.len()) as u64;
                let is_old = end < self.shared.state.flushed_position.load(Ordering::Relaxed);
                if is_old && self.update_count < MIN_UPDATES_PER_SNAPSHOT {
                    return Ok(None);
                }
                self.update_count = 0;
                self.handle_replay_start();
                whole_record
            }
            _ => whole_record,
        })
    }

    /// Keeps the header of a deleted blob, which its ID authenticates whatever else of its record is damaged.
    pub fn retain_damaged_entry(&self, position: u64, prefix: &[u8]) -> Result<Retained<'static>, StorageError> {
        let Ok((header, _blob_length)) = borsh::from_slice::<(EntryHeader, u32)>(prefix) else { return Ok(None) };
        let found = self.shared.find_entry_row(self.shared.get_log_key(&header.bucket)?, &header.id())?;
        let row = found.as_ref().and_then(|(_, entry)| entry.as_row());
        let is_needed = row.is_some_and(|row| row.location.position == position && row.blob.deleted_by.is_some());
        Ok(is_needed.then(|| (RecordKind::Entry, encode(&(header, &[] as &[u8])).into())))
    }

    /// Makes the next packed updates leave references again, because replay may not see the earlier ones.
    pub fn handle_replay_start(&mut self) {
        self.referenced_packs.clear();
    }

    /// Keeps an entry of the log without the writer's signature and, if it is deleted or moved, without the blob.
    fn retain_entry<'b>(
        &mut self,
        header: &EntryHeader,
        position: u64,
        body: &'b [u8],
    ) -> Result<Option<Cow<'b, [u8]>>, StorageError> {
        let (shared, bucket) = (self.shared, &header.bucket);
        let bucket_key = shared.hasher.hash_bucket(bucket);
        // A staged entry moves from the current round to the pending votes to the log, so this order cannot miss it.
        let round_start = shared.get_prefix(bucket)?.get_round_start();
        let pending = shared.state.get_stripe(bucket_key).read().get_pending(bucket)?;
        let mut staged_ids = pending.iter().flat_map(|pending| pending.list_staged());
        if staged_ids.any(|staged| (staged.position..staged.position + u64::from(staged.length)).contains(&position)) {
            return Ok(Some(body.into()));
        }
        let find_row = || {
            // A repair journals the new copy before it changes the row.
            let _row_lock = shared.state.lock_rows(bucket_key);
            Ok::<_, StorageError>(match shared.find_entry_row(shared.get_log_key(bucket)?, &header.id())? {
                Some((sequence, IndexedEntry::Row(row))) if row.location.position == position => Some((sequence, row)),
                _ => None,
            })
        };
        let mut found = find_row()?;
        if let Some((sequence, row)) = &found
            && self.may_pack
            && (row.blob.deleted_by.is_some() || !row.blob.is_deletable)
            && !self.examined_runs.get(bucket).is_some_and(|run| run.contains(sequence))
            // The index of a salvage would not learn of a new pack.
            && shared.find_truncation(bucket)?.is_none()
        {
            // Most buckets have only one entry in a segment.
            let examined_run = shared.pack_runs(bucket, *sequence, self.examined_runs.contains_key(bucket))?;
            self.examined_runs.insert(*bucket, examined_run);
            found = find_row()?;
        }
        let has_blob = HEADER_BYTES + body.len() > EMPTY_ENTRY_RECORD_BYTES as usize;
        Ok(match found {
            Some((_, row)) if row.blob.deleted_by.is_some() => Some(encode(&(header, &[] as &[u8])).into()),
            Some((_, row)) if has_blob && shared.has_bulk_copy(shared.get_log_key(bucket)?, &row)? => {
                Some(encode(&(header, &[] as &[u8])).into())
            }
            Some((_, row)) => {
                body.get(..row.blob.get_record_length() as usize - HEADER_BYTES).or(Some(body)).map(Cow::from)
            }
            // If a truncated log ends with a pack, `round_start` is after entries that a salvage needs.
            None => (position >= round_start || shared.find_truncation(bucket)?.is_some()).then_some(body.into()),
        })
    }

    fn retain_update<'b>(
        &mut self,
        record: &UpdateRecord<'_>,
        position: u64,
        whole_record: Retained<'b>,
    ) -> Result<Retained<'b>, StorageError> {
        // Each update replaces the pending votes, so a later checkpoint supersedes an update of those alone.
        let is_needed = match record.is_pending_only() {
            true => position >= self.shared.get_prefix(&record.bucket)?.get_round_start(),
            false => self.shared.find_log_key(&record.bucket, position)?.is_some(),
        };
        if !is_needed {
            return Ok(None);
        }
        if self.is_collapsed(record, position)? {
            return Ok(None);
        }
        let pack = if record.entries.is_empty() { None } else { self.find_replacing_pack(record, position)? };
        let Some(pack) = pack else { return Ok(whole_record) };
        let (previous_size, previous_round) = (Varint(record.previous_size), Varint(record.previous_round));
        let reference = PackReference { bucket: record.bucket, previous_size, previous_round, pack };
        let is_first = self.referenced_packs.insert(pack.position);
        Ok(is_first.then(|| (RecordKind::PackReference, encode(&reference).into())))
    }

    /// Returns true if runs replace all entries of the update at `position`, and later updates replace the rest of it.
    fn is_collapsed(&self, record: &UpdateRecord<'_>, position: u64) -> Result<bool, StorageError> {
        let (shared, prefix) = (self.shared, self.shared.get_prefix(&record.bucket)?);
        let log_key = prefix.get_log_key(shared.hasher.hash_bucket(&record.bucket));
        let sequences = record.previous_size..record.previous_size + record.entries.len() as u64;
        let superseded = prefix.log_start.unwrap_or(0)..prefix.get_round_start().min(prefix.info_position);
        let creates_bucket = sequences.start == 0 && record.info.is_some();
        Ok(!sequences.is_empty()
            && sequences.end <= prefix.collapsed_end
            && superseded.contains(&position)
            && !creates_bucket
            && shared.read_entry_rows(log_key, sequences.clone())?.iter().all(|row| *row == IndexedEntry::Absent)
            && !shared.has_catch_up_checkpoint(log_key, sequences.end)?)
    }

    /// Returns the intact pack that replaces the update at `position`. After lost state, a pack may instead hold
    /// another copy of its entries.
    fn find_replacing_pack(
        &mut self,
        record: &UpdateRecord<'_>,
        position: u64,
    ) -> Result<Option<Location>, StorageError> {
        let Some(location) = self.find_pack(
            &record.bucket,
            position,
            record.previous_size..record.previous_size + record.entries.len() as u64,
        )?
        else {
            return Ok(None);
        };
        Ok(self.is_update_packed(location, position)?.then_some(location))
    }

    /// Returns true if the pack at `location` is intact, and `position` is between those of its updates.
    fn is_update_packed(&mut self, location: Location, position: u64) -> Result<bool, StorageError> {
        if !self.packed_updates.contains_key(&location.position) {
            let pack: PackRecord = match self.shared.journal.read_record(RecordKind::Pack, location) {
                Err(StorageError::Damaged(_)) => return Ok(false),
                result => result?,
            };
            self.packed_updates.insert(location.position, pack.get_update_positions());
        }
        Ok(self.packed_updates[&location.position].contains(&position))
    }

    /// Returns the first pack among the rows at `sequences`, in the log to which the record at `position` belongs.
    fn find_pack(
        &self,
        bucket: &BucketId,
        position: u64,
        sequences: Range<u64>,
    ) -> Result<Option<Location>, StorageError> {
        let Some(log_key) = self.shared.find_log_key(bucket, position)? else { return Ok(None) };
        // The first row decides, unless it is collapsed.
        for sequences in [sequences.start..sequences.start + 1, sequences] {
            match self.shared.read_entry_rows(log_key, sequences)?.into_iter().find(|row| *row != IndexedEntry::Absent)
            {
                Some(IndexedEntry::Packed(location)) => return Ok(Some(location)),
                Some(_) => break,
                None => (),
            }
        }
        Ok(None)
    }

    fn is_pack_current(&self, record: &PackRecord, position: u64) -> Result<bool, StorageError> {
        let current_pack = self.find_pack(&record.bucket, position, record.get_sequences())?;
        Ok(current_pack.is_some_and(|location| location.position == position))
    }

    fn retain_pack(&self, mut record: PackRecord, position: u64) -> Result<Option<Vec<u8>>, StorageError> {
        if record.unix_seconds <= self.shared.get_expired_unix_seconds() {
            record.remove_dispute_checkpoints();
        }
        Ok(self.is_pack_current(&record, position)?.then(|| encode(&record)))
    }
}
