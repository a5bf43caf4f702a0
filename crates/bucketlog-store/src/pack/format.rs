//! The records of a pack, and their expansion into entries and rows.

use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{
    BucketId, Deletion, Digest, Entry, EntryHeader, EntryKind, LogPosition, PublicKey, SignedCheckpoint, WriteId,
    encode,
};
use bucketlog_protocol::storage::StoredEntry;
use bytes::Bytes;

use super::outline::{BLOCK_LENGTH, PackOutline};
use crate::StoredCheckpoint;
use crate::index::{BlobState, EntryRow, Varint};
use crate::journal::frame::Location;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct PackRecord {
    pub bucket: BucketId,
    /// The `log_start` of the bucket's head.
    pub log_start: Option<u64>,
    /// The positions of the first and the last update that the pack replaces.
    update_positions: [Varint; 2],
    pub unix_seconds: u64,
    start: LogPosition,
    writers: Vec<PublicKey>,
    entries: Vec<PackedEntry>,
    /// In the log's order. Compaction later removes all but the last.
    pub checkpoints: Vec<StoredCheckpoint>,
    /// Releases up to 0.3 end the record before it.
    #[borsh(serialize_with = "write_origin", deserialize_with = "read_origin")]
    pub origin: Option<PackOrigin>,
}

/// What a larger pack must know of this one's updates to replace it.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct PackOrigin {
    /// That of the first update.
    pub previous_round: Varint,
    /// True if it is for any update.
    pub is_near_quota: bool,
}

fn write_origin(origin: &Option<PackOrigin>, writer: &mut impl io::Write) -> io::Result<()> {
    origin.map_or(Ok(()), |origin| origin.serialize(writer))
}

fn read_origin(reader: &mut impl io::Read) -> io::Result<Option<PackOrigin>> {
    let mut bytes = Vec::new();
    if reader.read_to_end(&mut bytes)? == 0 { Ok(None) } else { borsh::from_slice(&bytes).map(Some) }
}

/// Stands in for the updates of a pack from one of them on.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct PackReference {
    pub bucket: BucketId,
    /// Those of the update whose position it has.
    pub previous_size: Varint,
    pub previous_round: Varint,
    pub pack: Location,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct PackedEntry {
    write_id: WriteId,
    writer_index: Varint,
    content: Content,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Content {
    DeletedBlob {
        length: Varint,
        hash: Digest,
        deleted_by: Varint,
    },
    /// The start and the length of each range.
    Deletion(Vec<[Varint; 2]>),
}

impl PackRecord {
    /// Returns `None` unless each of `entries`, which follow `start`, is a deleted blob or a delete entry.
    pub fn new(
        (bucket, log_start): (BucketId, Option<u64>),
        (update_positions, origin): (RangeInclusive<u64>, PackOrigin),
        start: LogPosition,
        entries: &[StoredEntry],
        checkpoints: Vec<StoredCheckpoint>,
        unix_seconds: u64,
    ) -> Option<Self> {
        let mut writers: Vec<_> = entries.iter().map(|stored| stored.entry.header.writer).collect();
        writers.sort_unstable();
        writers.dedup();
        let pack_entry = |StoredEntry { entry, deleted_by, .. }: &StoredEntry| {
            let EntryHeader { write_id, writer, blob_length, blob_hash: hash, .. } = entry.header;
            let content = match *deleted_by {
                Some(sequence) => {
                    Content::DeletedBlob { length: Varint(blob_length.into()), hash, deleted_by: Varint(sequence) }
                }
                None => {
                    let pack_range = |range: &Range<u64>| [range.start, range.end - range.start].map(Varint);
                    Content::Deletion(Deletion::from_entry(entry)?.ranges().iter().map(pack_range).collect())
                }
            };
            Some(PackedEntry { write_id, writer_index: Varint(writers.binary_search(&writer).ok()? as u64), content })
        };
        let entries = entries.iter().map(pack_entry).collect::<Option<_>>()?;
        let update_positions = [*update_positions.start(), *update_positions.end()].map(Varint);
        let origin = Some(origin);
        Some(Self { bucket, log_start, update_positions, unix_seconds, start, writers, entries, checkpoints, origin })
    }

    pub fn get_sequences(&self) -> Range<u64> {
        let first_sequence = self.start.frontier.size();
        first_sequence..first_sequence.saturating_add(self.entries.len() as u64)
    }

    pub fn count_entries(&self) -> usize {
        self.entries.len()
    }

    pub fn get_update_positions(&self) -> RangeInclusive<u64> {
        self.update_positions[0].0..=self.update_positions[1].0
    }

    pub fn get_last_checkpoint(&self) -> Option<&SignedCheckpoint> {
        self.checkpoints.last().map(|stored| &stored.signed)
    }

    /// Returns the bytes that [`Self::remove_dispute_checkpoints`] would free.
    pub fn count_dispute_bytes(&self) -> u64 {
        self.checkpoints.iter().rev().skip(1).map(|stored| encode(stored).len() as u64).sum()
    }

    /// Removes the checkpoints that only answer disputes. Replay needs the last one.
    pub fn remove_dispute_checkpoints(&mut self) {
        self.checkpoints.drain(..self.checkpoints.len().saturating_sub(1));
    }

    /// Restores the entries of the record at `location`. Returns `None` if it is malformed.
    pub fn unpack(self, location: Location) -> Option<Pack> {
        self.start.frontier.check_peak_count().ok()?;
        let mut end = self.start.clone();
        end.frontier.size().checked_add(self.entries.len() as u64)?;
        let unpack_block = |index| self.unpack_block(index, &mut end, location).map(OnceLock::from);
        let blocks = (0..self.count_blocks()).map(unpack_block).collect::<Option<_>>()?;
        Some(Pack { record: self, blocks, source: None })
    }

    /// Like [`Self::unpack`] for a record that has passed it, and has yielded `outline`. Each block is restored at its
    /// first read, which adds its length to `entry_counter`.
    pub fn unpack_lazily(self, location: Location, outline: Arc<PackOutline>, entry_counter: Arc<AtomicU64>) -> Pack {
        let blocks = (0..self.count_blocks()).map(|_| OnceLock::new()).collect();
        Pack { record: self, blocks, source: Some(BlockSource { location, outline, entry_counter }) }
    }

    /// Returns the number of entries of the first block that precede the pack.
    fn get_block_offset(&self) -> usize {
        (self.start.frontier.size() % BLOCK_LENGTH) as usize
    }

    fn count_blocks(&self) -> usize {
        (self.get_block_offset() + self.entries.len()).div_ceil(BLOCK_LENGTH as usize)
    }

    /// Returns the index of the first entry of block `block_index`, or the number of entries if there is no such block.
    fn get_first_index(&self, block_index: usize) -> usize {
        (block_index * BLOCK_LENGTH as usize).saturating_sub(self.get_block_offset()).min(self.entries.len())
    }

    /// Restores the block that starts at `end`, and advances `end` past it.
    fn unpack_block(&self, block_index: usize, end: &mut LogPosition, location: Location) -> Option<Block> {
        let packed_entries = &self.entries[self.get_first_index(block_index)..self.get_first_index(block_index + 1)];
        let mut entries = Vec::with_capacity(packed_entries.len());
        for packed in packed_entries {
            let (entry, deleted_by) = self.unpack_entry(packed)?;
            let (id, byte_offset) = (entry.header.id(), end.byte_count);
            let blob = BlobState { length: entry.header.blob_length, is_deletable: deleted_by.is_some(), deleted_by };
            let nodes = EntryRow::append_leaf(end, self.bucket, id, blob.length);
            let row = EntryRow { id, byte_offset, location, blob, update: location, has_checkpoint: false, nodes };
            entries.push((entry, row));
        }
        Some(entries)
    }

    fn unpack_entry(&self, packed: &PackedEntry) -> Option<(Entry, Option<u64>)> {
        let (bucket, write_id) = (self.bucket, packed.write_id);
        let writer = *self.writers.get(usize::try_from(packed.writer_index.0).ok()?)?;
        match &packed.content {
            &Content::DeletedBlob { length, hash: blob_hash, deleted_by } => {
                let blob_length = length.0.try_into().ok()?;
                let header = EntryHeader { bucket, kind: EntryKind::Blob, write_id, writer, blob_length, blob_hash };
                Some((Entry { header, blob: Bytes::new() }, Some(deleted_by.0)))
            }
            Content::Deletion(ranges) => {
                let unpack_range = |[start, length]: &[Varint; 2]| Some(start.0..start.0.checked_add(length.0)?);
                let blob = encode(&ranges.iter().map(unpack_range).collect::<Option<Vec<_>>>()?);
                Some((Entry::new(bucket, EntryKind::Delete, write_id, writer, blob.into()).ok()?, None))
            }
        }
    }
}

/// The rows' locations are those of the pack.
type Block = Vec<(Entry, EntryRow)>;

/// A pack whose entries are restored, or can be.
pub(crate) struct Pack {
    pub record: PackRecord,
    blocks: Vec<OnceLock<Block>>,
    /// `None` if all blocks are restored.
    source: Option<BlockSource>,
}

struct BlockSource {
    location: Location,
    outline: Arc<PackOutline>,
    entry_counter: Arc<AtomicU64>,
}

impl Pack {
    /// Lists the entries from `sequence` on, which is none if the pack does not contain it.
    pub fn list_entries(&self, sequence: u64) -> impl Iterator<Item = &(Entry, EntryRow)> + Clone {
        let sequences = self.record.get_sequences();
        let first_index = if sequences.contains(&sequence) { sequence } else { sequences.end } - sequences.start;
        (first_index as usize..self.record.count_entries()).map_while(|index| {
            let block_index = (self.record.get_block_offset() + index) / BLOCK_LENGTH as usize;
            let block = self.blocks[block_index].get_or_init(|| self.restore_block(block_index).unwrap_or_default());
            block.get(index - self.record.get_first_index(block_index))
        })
    }

    fn restore_block(&self, block_index: usize) -> Option<Block> {
        let BlockSource { location, outline, entry_counter } = self.source.as_ref()?;
        let mut start = outline.get_block_start(&self.record.start, block_index)?;
        let block = self.record.unpack_block(block_index, &mut start, *location)?;
        entry_counter.fetch_add(block.len() as u64, Ordering::Relaxed);
        Some(block)
    }
}
