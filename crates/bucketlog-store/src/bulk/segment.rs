//! The file `bulk/<ID>.segment`. Its blocks: summary, records, footer, footer again, summary again.
//!
//! The records are `Entry` records without signatures, framed as in the journal.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{BucketId, Digest, EntryHeader};

use crate::index::{BucketKey, Key, KeyHasher, varint};
use crate::journal::blocks::{BLOCK, BlockWriter, read_either_copy};
use crate::journal::frame::{Header, Location, RecordKind};
use crate::platform::{FileReader, FileWriter};

pub(super) const SEGMENT_EXTENSION: &str = "segment";
pub(super) const TEMPORARY_EXTENSION: &str = "temporary";
/// Bounds a footer to about 7 MB.
pub(super) const MAX_SEGMENT_RECORD_COUNT: usize = 1 << 16;
/// A seek takes a sixth of a hard disk's time with transfers of this size.
pub(super) const TRANSFER_BYTES: usize = 8 << 20;
const MAX_FOOTER_BYTES: u32 = 16 << 20;

#[derive(BorshSerialize, BorshDeserialize)]
struct Summary {
    /// With its checksum and padding.
    footer_bytes: u32,
    footer_offsets: [u32; 2],
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Footer {
    /// Random, so that two histories of one store never use the same name.
    pub id: u64,
    /// The boot that wrote the file, and a sequence number of it that was durable. They identify the file's history.
    pub boot_id: u32,
    pub journal_sequence: u64,
    /// The segments from which compaction has copied the records.
    pub replaced_ids: Vec<u64>,
    pub record_bytes: u32,
    /// In the order of their offsets.
    pub extents: Vec<Extent>,
}

/// Stays the same when compaction copies the extent, even without its last record.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ExtentId {
    pub bucket: BucketId,
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub log_start: u64,
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub last_position: u64,
}

/// Adjacent records of one log, by position. The positions of two extents of a log never interleave.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Extent {
    pub id: ExtentId,
    pub offset: u32,
    pub records: Vec<ExtentRecord>,
    /// Those of `records`, so that a footer identifies its blobs without the journal. The journal's copy has none.
    pub entry_ids: Vec<Digest>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct ExtentRecord {
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub sequence: u64,
    pub location: Location,
}

impl ExtentId {
    pub fn get_log_key(&self, hasher: &KeyHasher) -> BucketKey {
        hasher.hash_bucket(&self.bucket).to_log_key(self.log_start)
    }

    pub fn get_key(&self, hasher: &KeyHasher) -> Key {
        Key::for_extent(self.get_log_key(hasher), self.last_position)
    }
}

impl Extent {
    pub fn new(id: ExtentId, offset: u32) -> Self {
        Self { id, offset, records: Vec::new(), entry_ids: Vec::new() }
    }

    pub fn count_bytes(&self) -> u64 {
        self.records.iter().map(|record| u64::from(record.location.length)).sum()
    }
}

impl Footer {
    pub fn load(file: &dyn FileReader) -> io::Result<Self> {
        let summary: Summary = read_either_copy(file, [0, file.get_length()?.saturating_sub(BLOCK)], BLOCK)?;
        let offsets = summary.footer_offsets.map(u64::from);
        read_either_copy(file, offsets, summary.footer_bytes.min(MAX_FOOTER_BYTES).into())
    }
}

pub(super) fn get_file_name(id: u64, extension: &str) -> String {
    format!("{id:016x}.{extension}")
}

/// Returns the ID and the extension.
pub(super) fn parse_file_name(name: &str) -> Option<(u64, &str)> {
    let (digits, extension) = name.split_once('.')?;
    u64::from_str_radix(digits, 16).ok().filter(|id| get_file_name(*id, extension) == name).zip(Some(extension))
}

pub(super) struct SegmentWriter {
    blocks: BlockWriter,
    seed: u64,
    pub footer: Footer,
}

impl SegmentWriter {
    /// `footer` has no extents yet.
    pub fn new(file: Box<dyn FileWriter>, seed: u64, footer: Footer) -> Self {
        Self { blocks: BlockWriter::new(file, TRANSFER_BYTES), seed, footer }
    }

    /// Adds the `Entry` record with `body` to the last extent, or to a new one if that has another `id`.
    pub fn append_record(&mut self, id: ExtentId, sequence: u64, position: u64, body: &[u8]) -> io::Result<()> {
        let (header, extents) = (Header::new(RecordKind::Entry, body), &mut self.footer.extents);
        let record =
            ExtentRecord { sequence, location: Location { position, length: header.get_record_length() as u32 } };
        if extents.last().is_none_or(|extent| extent.id != id) {
            extents.push(Extent::new(id, self.blocks.get_offset()?));
        }
        let extent = extents.last_mut().expect("an extent was pushed");
        extent.records.push(record);
        extent.entry_ids.push(EntryHeader::deserialize(&mut { body })?.id());
        self.blocks.append_bytes(&header.to_bytes(self.seed, position))?;
        self.blocks.append_bytes(body)
    }

    /// Syncs the file, and returns its footer and its length.
    pub fn finish(self) -> io::Result<(Footer, u64)> {
        let Self { mut blocks, mut footer, .. } = self;
        footer.record_bytes = blocks.get_offset()? - BLOCK as u32;
        blocks.pad_to_block();
        let mut footer_offsets = [0; 2];
        for offset in &mut footer_offsets {
            *offset = blocks.get_offset()?;
            blocks.append_checked(&footer)?;
        }
        let summary = Summary { footer_bytes: footer_offsets[1] - footer_offsets[0], footer_offsets };
        Ok((footer, blocks.finish(&summary)?))
    }
}
