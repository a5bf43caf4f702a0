//! The index's keys and values. Values are in Borsh.

use std::cmp::Ordering;
use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{BucketId, Digest, LogPosition};
use bucketlog_protocol::StorageError;
use bucketlog_protocol::leader::get_shard_index;
use siphasher::sip128::SipHasher24;

use super::pages::PAGE_LENGTH;
use super::varint;
use crate::journal::frame::Location;
use crate::pack::Pack;
use crate::record::EMPTY_ENTRY_RECORD_BYTES;

pub(super) const KEY_BYTES: usize = 20;
/// A keyed SipHash. Without its key, nobody can search for a collision.
const HASH_BYTES: usize = KEY_BYTES - 1 - size_of::<u64>();
const ENTRY_ID_HASH_BYTES: usize = 16;
/// The buckets' keys form this many equal ranges, each with its own lock.
pub(crate) const STRIPE_COUNT: usize = 32;
const FIRST_BYTES_PER_STRIPE: u8 = (256 / STRIPE_COUNT) as u8;

const GROUP_LENGTH: u64 = 64;

/// The first byte of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Table {
    /// The [`crate::state::Snapshot`], and its blob releases. It can take megabytes, and a scan reads the block that follows its
    /// range, so it is the first.
    Snapshot,
    /// Bucket to its ID and `info.incarnation`.
    Buckets,
    /// Bucket to [`super::Head`].
    Heads,
    /// Log and sequence number to [`IndexedEntry`].
    Entries,
    /// Log and entry ID to sequence number.
    EntryIds,
    /// Log and size to the update's [`Location`], for a checkpoint that covers entries of earlier updates.
    CatchUpCheckpoints,
    /// Log and the end of a run to [`crate::runs::RunRow`].
    Runs,
    /// Journal position to the anchor record's [`Location`].
    Anchors,
    /// Log and first sequence number to one of the [`super::pages`].
    EntryPages,
    /// Log and the position of an extent's last record to [`crate::bulk::ExtentRow`].
    Extents,
    /// ID to [`crate::bulk::SegmentRow`].
    BulkSegments,
    /// The start of a journal segment to its [`crate::usage::SegmentUsage`].
    JournalSegments,
    /// The position of a log's deletion to the [`crate::deleted_logs::DeletedLog`].
    DeletedLogs,
}

impl Table {
    pub const COUNT: usize = Self::DeletedLogs as usize + 1;

    /// Returns false for a table that does not grow with the entries. Ordinary merges drop its replaced rows soon enough.
    pub fn counts_obsolete_rows(table_index: usize) -> bool {
        (Self::Entries as usize..=Self::Extents as usize).contains(&table_index)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct BucketKey([u8; HASH_BYTES]);

impl BucketKey {
    pub fn get_stripe_index(self) -> usize {
        usize::from(self.0[0] / FIRST_BYTES_PER_STRIPE)
    }

    /// Returns the key of the rows of the bucket's log that began at journal position `log_start`. It lies in the
    /// bucket's stripe, and differs for each log, so deleting a log hides all of its rows at once.
    pub fn to_log_key(mut self, log_start: u64) -> Self {
        self.0[HASH_BYTES - 8..].iter_mut().zip(log_start.to_le_bytes()).for_each(|(byte, mask)| *byte ^= mask);
        self
    }
}

#[derive(Clone, Copy)]
pub(crate) struct EntryIdKey([u8; ENTRY_ID_HASH_BYTES]);

#[derive(Clone, Copy)]
pub(crate) struct KeyHasher(pub [u8; 32]);

impl KeyHasher {
    /// The first bits select the stripe as the ID selects the shard, so that a stripe stays in one core's cache.
    pub fn hash_bucket(&self, bucket: &BucketId) -> BucketKey {
        let mut key = BucketKey(self.hash_bytes(&bucket.0));
        key.0[0] =
            get_shard_index(bucket, STRIPE_COUNT) as u8 * FIRST_BYTES_PER_STRIPE + key.0[0] % FIRST_BYTES_PER_STRIPE;
        key
    }

    pub fn hash_entry_id(&self, entry_id: &Digest) -> EntryIdKey {
        EntryIdKey(self.hash_bytes(&entry_id.0))
    }

    fn hash_bytes<const LENGTH: usize>(&self, bytes: &[u8]) -> [u8; LENGTH] {
        let key = self.0.first_chunk().expect("the secret is longer than a SipHash key");
        let hash = SipHasher24::new_with_key(key).hash(bytes).as_bytes();
        std::array::from_fn(|index| hash[index])
    }
}

/// A [`Table`] and its fields, padded with zeros. Keys compare as their bytes do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Key(pub(super) [u8; KEY_BYTES]);

impl Ord for Key {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.to_integers().cmp(&other.to_integers())
    }
}

impl PartialOrd for Key {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Key {
    pub const MAX: Self = Self([0xff; KEY_BYTES]);

    /// Returns the key that precedes all others of `table`.
    pub fn for_table(table: Table) -> Self {
        Self::new(table, &[], &[])
    }

    /// An index with another key length lacks this row, and is therefore rebuilt.
    pub fn for_snapshot() -> Self {
        Self::new(Table::Snapshot, &[], &[KEY_BYTES as u8])
    }

    /// The row of the [`crate::usage::BlobRelease`] values that were not counted at the snapshot.
    pub fn for_blob_releases() -> Self {
        Self::new(Table::Snapshot, &[], &[u8::MAX])
    }

    pub fn for_bucket(bucket: BucketKey) -> Self {
        Self::new(Table::Buckets, &bucket.0, &[])
    }

    /// Returns the key that follows all others of `table`.
    pub fn for_table_end(table: Table) -> Self {
        Self::new(table, &[0xff; KEY_BYTES - 1], &[])
    }

    /// The two hashes overlap, since no scan needs a log's entry IDs.
    pub fn for_entry_id(bucket: BucketKey, entry_id: EntryIdKey) -> Self {
        let mut key = Self::new(Table::EntryIds, &bucket.0, &[0; size_of::<u64>()]);
        key.0.iter_mut().rev().zip(entry_id.0).for_each(|(byte, mask)| *byte ^= mask);
        key
    }

    pub fn for_head(bucket: BucketKey) -> Self {
        Self::new(Table::Heads, &bucket.0, &[])
    }

    pub fn for_entry(bucket: BucketKey, sequence: u64) -> Self {
        Self::new(Table::Entries, &bucket.0, &sequence.to_be_bytes())
    }

    /// Returns the key of the page that may contain entry `sequence`.
    pub fn for_entry_page(bucket: BucketKey, sequence: u64) -> Self {
        Self::new(Table::EntryPages, &bucket.0, &(sequence - sequence % PAGE_LENGTH).to_be_bytes())
    }

    pub fn for_catch_up_checkpoint(bucket: BucketKey, size: u64) -> Self {
        Self::new(Table::CatchUpCheckpoints, &bucket.0, &size.to_be_bytes())
    }

    pub fn for_run(bucket: BucketKey, end: u64) -> Self {
        Self::new(Table::Runs, &bucket.0, &end.to_be_bytes())
    }

    pub fn for_extent(log: BucketKey, last_position: u64) -> Self {
        Self::new(Table::Extents, &log.0, &last_position.to_be_bytes())
    }

    pub fn for_bulk_segment(id: u64) -> Self {
        Self::for_number(Table::BulkSegments, id)
    }

    pub fn for_number(table: Table, number: u64) -> Self {
        Self::new(table, &[], &number.to_be_bytes())
    }

    /// Returns the number of a key of [`Self::for_number`].
    pub fn get_number(&self) -> u64 {
        self.to_sort_key().0
    }

    pub fn for_anchor(position: u64) -> Self {
        Self::for_number(Table::Anchors, position)
    }

    pub fn from_slice(bytes: &[u8]) -> Option<Self> {
        let mut key = Self::default();
        key.0.get_mut(..bytes.len())?.copy_from_slice(bytes);
        Some(key)
    }

    /// Returns the sequence number of a key of [`Self::for_entry`], or the position of one of [`Self::for_extent`].
    pub fn get_sequence(&self) -> u64 {
        self.to_sort_key().2
    }

    /// Returns the log of a key of [`Self::for_entry`].
    pub fn get_log_key(&self) -> BucketKey {
        BucketKey(std::array::from_fn(|index| self.0[1 + index]))
    }

    /// Returns the keys that share one entry in a table's filter with this one, if its table is scanned by log: those of the
    /// log, or of [`GROUP_LENGTH`] of its entries.
    #[inline]
    pub fn get_group(&self) -> Option<RangeInclusive<Self>> {
        const LOG_TABLES: [u8; 3] = [Table::CatchUpCheckpoints as u8, Table::Runs as u8, Table::Extents as u8];
        let mask = match self.0[0] {
            table if table == Table::Entries as u8 => GROUP_LENGTH - 1,
            table if LOG_TABLES.contains(&table) => u64::MAX,
            _ => return None,
        };
        Some(self.with_sequence(self.get_sequence() & !mask)..=self.with_sequence(self.get_sequence() | mask))
    }

    pub(super) fn with_sequence(mut self, sequence: u64) -> Self {
        self.0[KEY_BYTES - size_of::<u64>()..].copy_from_slice(&sequence.to_be_bytes());
        self
    }

    /// Returns the length of the prefix that both keys have.
    #[inline]
    pub fn count_shared_bytes(&self, other: &Self) -> usize {
        let [(high, low), (other_high, other_low)] = [*self, *other].map(Self::to_integers);
        let bit_count = match high ^ other_high {
            0 => u128::BITS + (low ^ other_low).leading_zeros(),
            difference => difference.leading_zeros(),
        };
        bit_count as usize / 8
    }

    #[inline]
    fn to_integers(self) -> (u128, u32) {
        (u128::from_be_bytes(self.read_bytes(0)), u32::from_be_bytes(self.read_bytes(size_of::<u128>())))
    }

    #[inline]
    fn read_bytes<const LENGTH: usize>(&self, offset: usize) -> [u8; LENGTH] {
        *self.0[offset..].first_chunk().expect("the bytes are within the key")
    }

    /// Returns a value that orders the keys of one table, and compares faster than their bytes.
    #[inline]
    pub fn to_sort_key(self) -> (u64, u64, u64) {
        let read_word = |offset: usize| u64::from_be_bytes(self.read_bytes(offset));
        (read_word(1), read_word(9), read_word(KEY_BYTES - 8))
    }

    pub fn get_table_index(&self) -> usize {
        self.0[0].into()
    }

    #[inline]
    fn new(table: Table, prefix: &[u8], suffix: &[u8]) -> Self {
        let length = 1 + prefix.len() + suffix.len();
        let mut bytes = [0; _];
        bytes[0] = table as u8;
        bytes[1..=prefix.len()].copy_from_slice(prefix);
        bytes[1 + prefix.len()..length].copy_from_slice(suffix);
        Self(bytes)
    }
}

pub(crate) fn decode_row<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, StorageError> {
    bucketlog_proof::decode(bytes).map_err(|error| StorageError::Damaged(format!("index: {error}")))
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct BlobState {
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub length: u32,
    /// False for policy and delete entries.
    pub is_deletable: bool,
    /// The sequence number of the delete entry that released the blob. During catch-up it may be beyond the log.
    pub deleted_by: Option<u64>,
}

impl BlobState {
    pub fn get_stored_length(self) -> u32 {
        if self.deleted_by.is_some() { 0 } else { self.length }
    }

    /// Returns the length of the entry's record after compaction.
    pub fn get_record_length(self) -> u32 {
        EMPTY_ENTRY_RECORD_BYTES + self.get_stored_length()
    }
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct EntryRow {
    pub id: Digest,
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub byte_offset: u64,
    pub location: Location,
    pub blob: BlobState,
    /// The update that appended the entry.
    pub update: Location,
    /// True if `update` has a checkpoint.
    pub has_checkpoint: bool,
    /// The MMR nodes that this entry completes, from level 1 up.
    pub nodes: Vec<Digest>,
}

impl EntryRow {
    /// Advances `end` past an entry, and returns the `nodes` of its row.
    pub fn append_leaf(end: &mut LogPosition, bucket: BucketId, id: Digest, blob_length: u32) -> Vec<Digest> {
        let mut nodes = Vec::with_capacity(end.frontier.size().trailing_ones() as usize);
        end.append_entry(bucket, id, blob_length, |node, hash| nodes.extend((node.level > 0).then_some(hash)));
        nodes
    }
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum IndexedEntry {
    Row(EntryRow),
    /// A deleted blob or a delete entry, in the [`crate::pack`] at this location.
    Packed(Location),
    /// The entry has no row: it is in one of the [`crate::runs`], or not in the log.
    Absent,
}

impl IndexedEntry {
    pub fn as_row(&self) -> Option<&EntryRow> {
        match self {
            Self::Row(row) => Some(row),
            Self::Packed(_) | Self::Absent => None,
        }
    }

    /// Returns the ID of the entry, whose sequence number is `sequence`.
    pub fn find_id(&self, sequence: u64, load_pack: impl FnOnce(Location) -> Option<Arc<Pack>>) -> Option<Digest> {
        match self {
            Self::Row(row) => Some(row.id),
            Self::Packed(location) => Some(load_pack(*location)?.list_entries(sequence).next()?.1.id),
            Self::Absent => None,
        }
    }
}
