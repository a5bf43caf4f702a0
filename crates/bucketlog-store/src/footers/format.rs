//! The name and the contents of a footer's file: the store's identity, the items, and an XXH3 of both and of the name.

use std::ops::Range;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::encode;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::identity::EncodedIdentity;
use crate::index::Varint;
use crate::journal::frame::RecordKind;
use crate::platform::Directory;

/// Ends the name of a file with [`FooterName::has_entries`].
const ENTRIES_SUFFIX: &str = "-entries.footer";

#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize)]
pub(crate) struct FooterName {
    pub start: u64,
    pub end: u64,
    /// With `journal_end`, the durable position at which the file was written. A journal that lacks it is another history.
    pub boot_id: u32,
    pub journal_end: u64,
    /// True if the file has the entries' headers, so that it can replace the data directory. Release 0.4 did not record it.
    #[borsh(skip)]
    pub has_entries: bool,
}

impl FooterName {
    pub fn parse(text: &str) -> Option<Self> {
        let mut fields = text.strip_suffix(".footer")?.split('-').map(|digits| u64::from_str_radix(digits, 16).ok());
        let [start, end, boot_id, journal_end] = [(); 4].map(|()| fields.next().flatten());
        let (boot_id, has_entries) = (boot_id?.try_into().ok()?, text.ends_with(ENTRIES_SUFFIX));
        let name = Self { start: start?, end: end?, boot_id, journal_end: journal_end?, has_entries };
        (name.start < name.end && name.end <= name.journal_end && name.to_string() == text).then_some(name)
    }
}

impl fmt::Display for FooterName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { start, end, boot_id, journal_end, has_entries } = self;
        let suffix = if *has_entries { ENTRIES_SUFFIX } else { ".footer" };
        write!(formatter, "{start:016x}-{end:016x}-{boot_id:08x}-{journal_end:016x}{suffix}")
    }
}

#[derive(Clone)]
pub(crate) struct FooterItem {
    /// `None` for records that were already lost when the footer was written.
    pub kind: Option<RecordKind>,
    pub positions: Range<u64>,
    /// See [`super::summary`].
    pub summary: Vec<u8>,
}

impl BorshSerialize for FooterItem {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let (kind, Range { start, end }) = (self.kind.map_or(0, |kind| kind as u8), self.positions.clone());
        (kind, [start, end - start, self.summary.len() as u64].map(Varint)).serialize(writer)?;
        writer.write_all(&self.summary)
    }
}

impl BorshDeserialize for FooterItem {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (kind, [Varint(start), Varint(length), Varint(summary_length)]) = <(u8, _)>::deserialize_reader(reader)?;
        let mut summary = Vec::new();
        io::Read::read_to_end(&mut io::Read::take(reader, summary_length), &mut summary)?;
        Ok(Self { kind: RecordKind::from_number(kind.into()), positions: start..start.saturating_add(length), summary })
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Footer {
    pub identity: EncodedIdentity,
    /// In the journal's order.
    pub items: Vec<FooterItem>,
}

impl Footer {
    /// Reads from the disk, and fails with [`io::ErrorKind::InvalidData`] if the file is damaged.
    pub fn read(directory: &(dyn Directory + 'static), name: FooterName, seed: u64) -> io::Result<Self> {
        let bytes = directory.read_file(&name.to_string())?;
        let body = bytes.split_last_chunk().filter(|(body, checksum)| **checksum == hash_body(body, name, seed));
        borsh::from_slice(body.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "the checksum differs"))?.0)
    }

    pub fn encode(&self, name: FooterName, seed: u64) -> Vec<u8> {
        let mut bytes = encode(self);
        bytes.extend(hash_body(&bytes, name, seed));
        bytes
    }

    /// Lists the items that overlap `range`.
    pub fn list_items(&self, range: Range<u64>) -> &[FooterItem] {
        let items = &self.items[self.items.partition_point(|item| item.positions.end <= range.start)..];
        &items[..items.partition_point(|item| item.positions.start < range.end)]
    }
}

fn hash_body(body: &[u8], name: FooterName, seed: u64) -> [u8; 8] {
    xxh3_64_with_seed(body, xxh3_64_with_seed(&encode(&name), seed ^ u64::from(name.has_entries))).to_le_bytes()
}
