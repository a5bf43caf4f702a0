//! The bodies of journal records, in Borsh.
//!
//! An `Entry` record holds an [`Entry`], followed by its `WriterSignature` if it was staged. An
//! `AnchorChunk` holds leaf hashes, an `AnchorConfirmation` a root, and an `IndexSnapshot` a random `u64`.
//! [`crate::pack`] defines its own records.

use std::borrow::Cow;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{BucketId, Deletion, Digest, Entry, EntryHeader, SignedCheckpoint};
use bucketlog_protocol::storage::{BucketInfo, StagedId};
use bytes::Bytes;
use smallvec::SmallVec;

use crate::index::BlobState;
use crate::journal::frame::{HEADER_BYTES, Location, RecordKind};
use crate::update_encoding::decode_pending;

/// The length of an `Entry` record without blob and signature: the frame, an [`EntryHeader`] and the blob's length.
pub(crate) const EMPTY_ENTRY_RECORD_BYTES: u32 = HEADER_BYTES as u32 + 117 + 4;

/// One atomic change to a bucket. [`crate::update_encoding`] defines its bytes.
pub(crate) struct UpdateRecord<'a> {
    pub bucket: BucketId,
    /// With `previous_round`, lets replay skip the updates that follow a lost one.
    pub previous_size: u64,
    pub previous_round: u64,
    /// True if the update starts from an empty log, which discards the previous one.
    pub is_log_deleted: bool,
    /// True if the largest blob would not fit the quota before or after the update.
    pub is_near_quota: bool,
    /// `None` if unchanged.
    pub info: Option<Cow<'a, BucketInfo>>,
    pub entries: SmallVec<[EntrySummary; 1]>,
    /// The highest time in the write IDs of `entries`, or 0.
    pub max_write_time_us: u64,
    /// The effect of the delete entries among `entries`, in their order.
    pub deletions: Vec<DeletedRange>,
    pub checkpoint: Option<Cow<'a, SignedCheckpoint>>,
    /// The [`crate::update_encoding::EncodedPending`] after the update.
    pub pending: Option<Box<[u8]>>,
}

impl UpdateRecord<'_> {
    /// Returns the update of an empty log that only clears the pending votes.
    pub fn new(bucket: BucketId) -> Self {
        Self {
            bucket,
            previous_size: 0,
            previous_round: 0,
            is_log_deleted: false,
            is_near_quota: false,
            info: None,
            entries: SmallVec::new(),
            max_write_time_us: 0,
            deletions: Vec::new(),
            checkpoint: None,
            pending: None,
        }
    }

    /// Makes the update follow a log of `size` entries, which is at least `previous_size`.
    pub fn skip_entries_below(&mut self, size: u64) {
        self.entries.drain(..(size - self.previous_size).min(self.entries.len() as u64) as usize);
        self.previous_size = size;
    }

    /// Returns the log's size after the update.
    pub fn get_end_size(&self) -> u64 {
        if self.is_log_deleted { 0 } else { self.previous_size.saturating_add(self.entries.len() as u64) }
    }

    pub fn is_pending_only(&self) -> bool {
        self.info.is_none() && self.entries.is_empty() && self.checkpoint.is_none()
    }
}

/// What the index needs of an entry, so that the log's hashes survive damage to the entry's own record.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct EntrySummary {
    pub id: Digest,
    pub blob: BlobState,
    pub location: Location,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct DeletedRange {
    /// All are below `deleted_by`.
    pub sequences: Range<u64>,
    /// The delete entry's sequence number.
    pub deleted_by: u64,
}

/// Lists what the delete entries among `entries` cover, if the first has `first_sequence`.
pub(crate) fn list_deletions<'a>(entries: impl Iterator<Item = &'a Entry>, first_sequence: u64) -> Vec<DeletedRange> {
    let mut ranges = Vec::new();
    for (deleted_by, entry) in (first_sequence..).zip(entries) {
        if let Some(deletion) = Deletion::from_entry(entry) {
            ranges
                .extend(deletion.list_ranges_below(deleted_by).map(|sequences| DeletedRange { sequences, deleted_by }));
        }
    }
    ranges
}

/// Points an entry at a new copy.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct RepairRecord {
    pub bucket: BucketId,
    pub sequence: u64,
    pub id: Digest,
    pub location: Location,
}

/// Lists the `Entry` records to which a record of `kind` refers.
pub(crate) fn list_entry_locations(kind: RecordKind, body: &[u8]) -> Option<Vec<Location>> {
    match kind {
        RecordKind::Update => {
            let record: UpdateRecord = borsh::from_slice(body).ok()?;
            let pending = record.pending.and_then(|bytes| decode_pending(record.bucket, &bytes).ok());
            let staged_ids = pending.iter().flat_map(|pending| pending.list_staged());
            let staged = staged_ids.map(|&StagedId { position, length }| Location { position, length });
            Some(record.entries.iter().map(|entry| entry.location).chain(staged).collect())
        }
        RecordKind::Repair => Some(vec![borsh::from_slice::<RepairRecord>(body).ok()?.location]),
        _ => None,
    }
}

/// New values by key. `None` deletes the key.
pub(crate) type MetadataRecord = Vec<(String, Option<Vec<u8>>)>;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct BootRecord {
    pub boot_id: u32,
    /// The position at which recovery found the journal to end.
    pub previous_end: u64,
    /// The gaps that this boot reported as lost state. A later rebuild does not report them again.
    pub reported_gaps: Vec<Range<u64>>,
}

/// Seals the checkpoints since the previous anchor.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct AnchorRecord {
    pub root: Digest,
    pub chunks: Vec<AnchorChunk>,
    /// The leaves after the last full chunk.
    pub last_leaves: Vec<Digest>,
}

/// The subtree root and the location of an `AnchorChunk` record.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct AnchorChunk {
    pub root: Digest,
    pub location: Location,
}

/// Decodes the entry at the start of `body`, a slice of `buffer`, without copying its blob. Returns the rest too.
pub(crate) fn decode_entry<'a>(buffer: &Bytes, mut body: &'a [u8]) -> Option<(Entry, &'a [u8])> {
    let (header, blob_length) = <(EntryHeader, u32)>::deserialize(&mut body).ok()?;
    let (blob, rest) = body.split_at_checked(blob_length as usize)?;
    Some((Entry { header, blob: buffer.slice_ref(blob) }, rest))
}
