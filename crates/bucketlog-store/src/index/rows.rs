//! The index's keys and values. Values are in Borsh.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{BucketId, Digest};
use bucketlog_protocol::StorageError;

use crate::journal::frame::Location;

/// 96 bits of a keyed hash. Without the key, nobody can search for a collision.
const HASH_BYTES: usize = 12;

/// The first byte of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Table {
    /// Bucket to its ID and `info.incarnation`.
    Buckets,
    /// Bucket to [`super::Head`].
    Heads,
    /// Bucket and sequence number to [`EntryRow`].
    Entries,
    /// Bucket and entry ID to sequence number.
    EntryIds,
    /// Bucket and size to the update's [`Location`], for a checkpoint that covers entries of earlier updates.
    CatchUpCheckpoints,
    /// Journal position to the anchor record's [`Location`].
    Anchors,
    /// One row: the [`crate::state::Snapshot`].
    Snapshot,
}

impl Table {
    pub const COUNT: usize = Self::Snapshot as usize + 1;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct BucketKey([u8; HASH_BYTES]);

impl BucketKey {
    /// Returns which of `partition_count` equal key ranges contains the bucket. Requires `partition_count <= 256`.
    pub fn get_partition(self, partition_count: usize) -> usize {
        usize::from(self.0[0]) * partition_count / 256
    }
}

#[derive(Clone, Copy)]
pub(crate) struct EntryIdKey(pub [u8; HASH_BYTES]);

#[derive(Clone, Copy)]
pub(crate) struct KeyHasher(pub [u8; 32]);

impl KeyHasher {
    pub fn hash_bucket(&self, bucket: &BucketId) -> BucketKey {
        BucketKey(self.hash_bytes(&bucket.0))
    }

    pub fn hash_entry_id(&self, entry_id: &Digest) -> EntryIdKey {
        EntryIdKey(self.hash_bytes(&entry_id.0))
    }

    fn hash_bytes(&self, bytes: &[u8]) -> [u8; HASH_BYTES] {
        let hash = blake3::keyed_hash(&self.0, bytes);
        std::array::from_fn(|index| hash.as_bytes()[index])
    }
}

/// Keys compare as their bytes do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Key {
    bytes: [u8; 1 + 2 * HASH_BYTES],
    length: u8,
}

impl Key {
    /// Returns the key that precedes all others of `table`.
    pub fn for_table(table: Table) -> Self {
        Self::new(table, &[], &[])
    }

    pub fn for_bucket(bucket: BucketKey) -> Self {
        Self::new(Table::Buckets, &bucket.0, &[])
    }

    pub fn for_entry_id(bucket: BucketKey, entry_id: EntryIdKey) -> Self {
        Self::new(Table::EntryIds, &bucket.0, &entry_id.0)
    }

    pub fn for_head(bucket: BucketKey) -> Self {
        Self::new(Table::Heads, &bucket.0, &[])
    }

    pub fn for_entry(bucket: BucketKey, sequence: u64) -> Self {
        Self::new(Table::Entries, &bucket.0, &sequence.to_be_bytes())
    }

    pub fn for_catch_up_checkpoint(bucket: BucketKey, size: u64) -> Self {
        Self::new(Table::CatchUpCheckpoints, &bucket.0, &size.to_be_bytes())
    }

    pub fn for_anchor(position: u64) -> Self {
        Self::new(Table::Anchors, &[], &position.to_be_bytes())
    }

    pub fn as_slice(&self) -> &[u8] {
        &self.bytes[..self.length.into()]
    }

    pub fn get_table_index(&self) -> usize {
        self.bytes[0].into()
    }

    #[inline]
    fn new(table: Table, prefix: &[u8], suffix: &[u8]) -> Self {
        let length = 1 + prefix.len() + suffix.len();
        let mut bytes = [0; _];
        bytes[0] = table as u8;
        bytes[1..=prefix.len()].copy_from_slice(prefix);
        bytes[1 + prefix.len()..length].copy_from_slice(suffix);
        Self { bytes, length: length as u8 }
    }
}

pub(crate) fn decode_row<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, StorageError> {
    bucketlog_proof::decode(bytes).map_err(|error| StorageError::Damaged(format!("index: {error}")))
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct EntryRow {
    pub id: Digest,
    pub byte_offset: u64,
    pub location: Location,
    /// The update that appended the entry, if it has a checkpoint.
    pub checkpoint_location: Option<Location>,
    /// The MMR nodes that this entry completes, from level 1 up.
    pub nodes: Vec<Digest>,
}
