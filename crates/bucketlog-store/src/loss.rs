//! Decides which buckets a damaged part of the journal affects.

use std::collections::BTreeSet;
use std::ops::Range;

use borsh::BorshDeserialize;
use bucketlog_proof::BucketId;
use bucketlog_protocol::StorageError;

use crate::index::{Table, decode_row};
use crate::journal::frame::{HEADER_BYTES, Header, Location, RecordKind};
use crate::journal::segments::Segments;
use crate::progress::is_data_unreadable;
use crate::recovery::Recovery;

/// A longer damaged record is not examined, and counts as a loss in every bucket.
pub(crate) const MAX_EXAMINED_BYTES: u64 = 2 << 20;
/// Bucket IDs are hashes, so two that agree in this many distinct bytes are copies of one ID.
const MIN_EQUAL_ID_BYTES: usize = 12;

/// The state that a store has lost.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Loss {
    /// Records of exactly these buckets, which may be none.
    Buckets(BTreeSet<BucketId>),
    /// Records that cannot be attributed.
    Unknown,
}

/// What the gaps of one replay have destroyed.
#[derive(Default)]
pub(crate) struct GapEffect {
    pub buckets: BTreeSet<BucketId>,
    pub is_unknown: bool,
    /// True if a pack or a run is among the records.
    pub has_replacement: bool,
}

/// A record that a gap starts with.
pub(crate) struct DamagedRecord {
    pub kind: RecordKind,
    pub body: Vec<u8>,
    pub is_body_intact: bool,
}

impl DamagedRecord {
    /// Returns the record at `range.start`, if its header is intact or it is an intact body that ends at `range.end`.
    pub fn read(segments: &Segments, seed: u64, range: Range<u64>) -> Result<Option<Self>, StorageError> {
        let position = range.start;
        let read_bytes = |length: u64| match segments.read_bytes(Location { position, length: length as u32 }) {
            Err(error) if is_data_unreadable(&error) => Ok(None),
            result => result.map(Some),
        };
        let Some(header_bytes) = read_bytes(HEADER_BYTES as u64)? else { return Ok(None) };
        let header = Header::parse(&header_bytes, seed, position);
        let length = header.map_or(range.end - position, |header| header.get_record_length() as u64);
        if !(HEADER_BYTES as u64..=MAX_EXAMINED_BYTES).contains(&length) {
            return Ok(None);
        }
        let Some(bytes) = read_bytes(length)? else { return Ok(None) };
        Ok(header.or_else(|| Header::restore(&bytes, seed, position)).map(|header| Self {
            kind: header.kind,
            is_body_intact: header.verify_body(&bytes).is_some(),
            body: bytes[HEADER_BYTES..].to_vec(),
        }))
    }
}

impl Recovery<'_> {
    /// Attributes each record in `gaps`. Call it after replay, when the index lists every bucket.
    pub fn attribute_gaps(&self, gaps: &[Range<u64>]) -> Result<GapEffect, StorageError> {
        use RecordKind::*;
        let mut effect = GapEffect::default();
        for mut gap in gaps.iter().cloned() {
            while !gap.is_empty() && !effect.is_unknown {
                let Some(record) = DamagedRecord::read(self.segments, self.seed, gap.clone())? else {
                    effect.is_unknown = true;
                    break;
                };
                gap.start += (HEADER_BYTES + record.body.len()) as u64;
                match record.kind {
                    // An entry is repaired when it is read, and the others hold no vote or promise.
                    Entry | Identity | Commit | AnchorChunk | Anchor | AnchorConfirmation | IndexSnapshot | Bulk => (),
                    Metadata | Boot => effect.is_unknown = true,
                    Update | Repair | Pack | PackReference | Run => {
                        let buckets = self.list_named_buckets(&record)?;
                        effect.is_unknown = buckets.is_empty();
                        effect.has_replacement |= matches!(record.kind, Pack | Run);
                        effect.buckets.extend(buckets);
                    }
                }
            }
        }
        Ok(effect)
    }

    /// Lists the buckets that `record`, whose body starts with a possibly damaged bucket ID, can belong to.
    fn list_named_buckets(&self, record: &DamagedRecord) -> Result<Vec<BucketId>, StorageError> {
        let mut rest = &record.body[..];
        let Ok(named) = BucketId::deserialize(&mut rest) else { return Ok(Vec::new()) };
        if record.is_body_intact || self.state.get_head_prefix(&self.tree, self.hasher.hash_bucket(&named))?.is_some() {
            return Ok(vec![named]);
        }
        // A filler such as zeros counts once, since it also equals the bytes that follow it.
        let is_copy = |other: &BucketId| {
            let equal_bytes = named.0.iter().zip(&other.0).filter(|(left, right)| left == right);
            equal_bytes.collect::<BTreeSet<_>>().len() >= MIN_EQUAL_ID_BYTES
        };
        // The update that creates a bucket repeats the ID in its info. Either copy may be the damaged one.
        let repeated = rest.array_windows().map(|bytes| BucketId(*bytes)).find(is_copy);
        let mut buckets = repeated.map_or_else(Vec::new, |repeated| vec![named, repeated]);
        let mut add_row = |value: &[u8]| {
            decode_row(value).map(|(bucket, _): (BucketId, u32)| buckets.extend(Some(bucket).filter(is_copy)))
        };
        for stripe in &self.state.stripes {
            stripe.read().memtables.list_rows(Table::Buckets as usize).try_for_each(|(_, value)| add_row(value))?;
        }
        self.tree.list_values(Table::Buckets).try_for_each(|value| add_row(&value?))?;
        Ok(buckets)
    }
}
