//! The header that frames each journal record.
//!
//! Little-endian: `kind << 28 | body length` (4 bytes), the body's CRC-32 (4), and an XXH3 of those 8 bytes (8). The
//! XXH3 is seeded with the disk's secret and the record's position, so a scan can find the next record after a
//! damaged region without being misled by stale data or by the contents of a blob.
//!
//! Each quarter of the XXH3 is XORed with a 16-bit hash of the body, which confirms the correction of a flipped bit. It is 0
//! for entries, and before version 3.

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub(crate) const HEADER_BYTES: usize = 16;
/// The bytes of a damaged header's XXH3 that must match a recomputed one.
const MIN_CONFIRMING_BYTES: usize = 6;
/// Repeats a `u16` in each quarter of a `u64`.
const BODY_HASH_FACTOR: u64 = 0x0001_0001_0001_0001;
const LENGTH_BITS: u32 = 28;
pub(crate) const MAX_BODY_BYTES: usize = (1 << LENGTH_BITS) - 1;

/// The bodies are defined in [`crate::record`]. Kind 0 is invalid, so zeros are never a header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RecordKind {
    /// Starts a segment: a copy of the disk's identity.
    Identity = 1,
    /// Ends a batch: the position at which the batch starts, then padding.
    Commit,
    Entry,
    Update,
    Repair,
    Metadata,
    Boot,
    AnchorChunk,
    Anchor,
    AnchorConfirmation,
    IndexSnapshot,
    Pack,
    PackReference,
    Run,
    /// The last value. Its body is an enum, which can take further variants.
    Bulk,
}

impl RecordKind {
    const ALL: [Self; 15] = [
        Self::Identity,
        Self::Commit,
        Self::Entry,
        Self::Update,
        Self::Repair,
        Self::Metadata,
        Self::Boot,
        Self::AnchorChunk,
        Self::Anchor,
        Self::AnchorConfirmation,
        Self::IndexSnapshot,
        Self::Pack,
        Self::PackReference,
        Self::Run,
        Self::Bulk,
    ];

    pub fn from_number(number: u32) -> Option<Self> {
        Self::ALL.get((number as usize).checked_sub(1)?).copied()
    }
}

/// The bytes of one or more adjacent records, headers included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Location {
    pub position: u64,
    pub length: u32,
}

impl Location {
    pub fn get_end(self) -> u64 {
        self.position.saturating_add(self.length.into())
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Header {
    pub kind: RecordKind,
    body_length: u32,
    body_checksum: u32,
    /// 0 if the record has none.
    body_hash: u16,
}

impl Header {
    pub fn new(kind: RecordKind, body: &[u8]) -> Self {
        Self::from_parts(kind, &[body])
    }

    /// Returns the header of the body that is the concatenation of `parts`.
    pub fn from_parts(kind: RecordKind, parts: &[&[u8]]) -> Self {
        let (length, mut hasher) = (parts.iter().map(|part| part.len()).sum::<usize>(), crc32fast::Hasher::new());
        assert!(length <= MAX_BODY_BYTES, "{kind:?} record of {length} bytes exceeds MAX_BODY_BYTES");
        parts.iter().for_each(|part| hasher.update(part));
        let body_hash = match parts {
            [body] if kind != RecordKind::Entry => hash_body(body),
            _ => 0,
        };
        Self { kind, body_length: length as u32, body_checksum: hasher.finalize(), body_hash }
    }

    /// Returns the header that `bytes` starts with, if its checksum is valid at `position`.
    pub fn parse(bytes: &[u8], seed: u64, position: u64) -> Option<Self> {
        let bytes = bytes.first_chunk::<HEADER_BYTES>()?;
        let fields = u128::from_le_bytes(*bytes);
        let kind = Self::parse_unverified_kind(bytes)?;
        let body_length = fields as u32 & MAX_BODY_BYTES as u32;
        let header = Self { kind, body_length, body_checksum: (fields >> 32) as u32, body_hash: 0 };
        let difference = ((u128::from_le_bytes(header.to_bytes(seed, position)) ^ fields) >> 64) as u64;
        let body_hash = difference as u16;
        (difference == u64::from(body_hash) * BODY_HASH_FACTOR).then_some(Self { body_hash, ..header })
    }

    pub fn parse_unverified_kind(bytes: &[u8]) -> Option<RecordKind> {
        RecordKind::from_number(u32::from_le_bytes(*bytes.first_chunk()?) >> LENGTH_BITS)
    }

    /// Recomputes the damaged header of `record` from its intact body. Most of the stored XXH3 must confirm it.
    pub fn restore(record: &[u8], seed: u64, position: u64) -> Option<Self> {
        let (stored, body) = record.split_first_chunk::<HEADER_BYTES>()?;
        let header = Self::new(RecordKind::Identity, body);
        let list_versions = |kind| [header.body_hash, 0].map(|body_hash| Self { kind, body_hash, ..header });
        RecordKind::ALL.into_iter().flat_map(list_versions).find(|header| {
            let bytes = header.to_bytes(seed, position);
            bytes.iter().zip(stored).skip(HEADER_BYTES / 2).filter(|(left, right)| left == right).count()
                >= MIN_CONFIRMING_BYTES
        })
    }

    pub fn body_checksum(self) -> u32 {
        self.body_checksum
    }

    /// Returns false if the header shows that `body`, which has the right CRC, is not the record's.
    pub fn matches_body_hash(self, body: &[u8]) -> bool {
        self.body_hash == 0 || self.body_hash == hash_body(body)
    }

    pub fn to_bytes(self, seed: u64, position: u64) -> [u8; HEADER_BYTES] {
        let fields =
            u64::from((self.kind as u32) << LENGTH_BITS | self.body_length) | u64::from(self.body_checksum) << 32;
        let checksum = xxh3_64_with_seed(&fields.to_le_bytes(), seed.wrapping_add(position))
            ^ (u64::from(self.body_hash) * BODY_HASH_FACTOR);
        (u128::from(fields) | u128::from(checksum) << 64).to_le_bytes()
    }

    pub fn get_record_length(self) -> usize {
        HEADER_BYTES + self.body_length as usize
    }

    /// Returns the body of the record that `bytes` starts with, if it is complete and intact.
    pub fn verify_body(self, bytes: &[u8]) -> Option<&[u8]> {
        bytes.get(HEADER_BYTES..self.get_record_length()).filter(|body| crc32fast::hash(body) == self.body_checksum)
    }
}

fn hash_body(body: &[u8]) -> u16 {
    (xxh3_64(body) as u16).max(1)
}
