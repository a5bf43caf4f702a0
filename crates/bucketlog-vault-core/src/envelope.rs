//! The blob of a vault's entry: `2 || length || encrypted guard || 2 || length || encrypted header || encrypted body`.
//!
//! Headers have their own key, which never changes. A device can therefore find the entries that give it newer keys.
//! An entry of version 1 has one header, of which the guard is a special value.

use std::cell::RefCell;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{decode, encode};
use bytes::Bytes;
use zstd::bulk::{Compressor, Decompressor};

use crate::error::{Result, VaultError};
use crate::keyring::{KeyId, Recipient};
use crate::{BlobCipher, ENVELOPE_OVERHEAD_BYTES, MAX_PLAINTEXT_BYTES};

/// The most chunk bytes in a pack, and the most bytes in a part or a page.
pub const PACK_BYTES: usize = MAX_PLAINTEXT_BYTES - 4096;
/// The most bytes in a record before compression.
pub const MAX_RECORD_BYTES: usize = 256 << 20;
/// The most runs in a [`Link`]. With these, the headers and the largest plaintext just fit in a blob.
pub const MAX_LINK_RUNS: usize = 16;
/// The most sequence numbers in [`SnapshotPointer::key_entries`].
pub const MAX_KEY_ENTRIES: usize = 6;
/// The most bytes in front of the body.
pub const MAX_HEADER_BYTES: usize = 2048;

/// An entry that only takes a sequence number. Release 0.3 has appended these to make a record expire.
pub const PADDING_BLOB: Bytes = Bytes::from_static(&[HEADER_TAG]);

/// Distinguishes these blobs from those of [`BlobCipher::encrypt_blob`].
const HEADER_TAG: u8 = 2;
/// The key that a guard names. No device has it, so a program that knows only version 1 stops and overwrites nothing.
const GUARD_KEY: KeyId = [0; 8];
const MAX_PART_COUNT: usize = MAX_RECORD_BYTES / PACK_BYTES + 2;
/// Ends the parts of a record that has a last sequence number.
const LAST_SEQUENCE_TAG: u64 = u64::MAX;
const COMPRESSION_LEVEL: i32 = 1;

thread_local! {
    // Creating a context executes CPUID, which in a virtual machine costs more than a small record.
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::new(Compressor::new(COMPRESSION_LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Returns true if a version 2 entry of `length` bytes is not metadata. A reader can thus skip a pack by its length,
/// which the log proves without the blob and an import preserves.
pub fn is_data_length(length: usize) -> bool {
    length % 2 == 1
}

/// Returns true if a vault wrote `blob`, which is then not for [`BlobCipher::decrypt_blob`].
pub fn is_file_entry(blob: &[u8]) -> bool {
    blob.first() == Some(&HEADER_TAG)
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Header {
    pub link: Link,
    /// The key of the body.
    pub key: KeyId,
    pub body_kind: BodyKind,
    /// Gives the entry the parity that [`is_data_length`] expects.
    pub padding: Option<u8>,
    #[borsh(skip)]
    pub is_version_1: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct HeaderVersion1 {
    range: Range<u64>,
    sequences: Vec<u64>,
    key: KeyId,
    body_kind: BodyKind,
}

/// What the writer of an entry knew about the log before it.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Link {
    pub range: Range<u64>,
    /// All metadata entries in `range`, so that a reader skips the packs between them. An empty run marks the entry at
    /// its start as an application's blob, whose deletion loses no record.
    pub runs: Vec<Range<u64>>,
    /// The latest snapshot, which may be the compaction.
    pub snapshot: Option<SnapshotPointer>,
    /// The latest snapshot that includes the history. The records below it may be deleted.
    pub compaction: Option<SnapshotPointer>,
}

/// The entries that a device needs to open a snapshot, so that it requests them all at once.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotPointer {
    /// The snapshot reflects all entries below this one.
    pub log_size: u64,
    /// The record that lists the pages.
    pub record: u64,
    pub first_page: Option<u64>,
    /// The policy entry and the key entries that are in force at `log_size`.
    pub key_entries: Vec<u64>,
    /// The uncompressed length of the current files' pages.
    pub byte_count: u64,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum BodyKind {
    /// Compressed chunks.
    Pack,
    /// A leading piece of a compressed record that exceeds one entry, or a reserve.
    Part,
    /// The last piece of a compressed record.
    Record { parts: Vec<u64> },
    /// A [`crate::keyring::KeyShare`].
    Keys,
    /// Compressed rows of a snapshot.
    Page,
    /// An application's plaintext. Its key is sealed to `recipients`, who thus need no other entry. The key of a private
    /// blob is new, and that of any other is the file key.
    Blob { recipients: Vec<Recipient>, is_private: bool },
}

impl BodyKind {
    /// Returns the kind of a record that has no effect if its sequence number exceeds `last_sequence`.
    pub fn create_record(mut parts: Vec<u64>, last_sequence: Option<u64>) -> Self {
        parts.extend(last_sequence.into_iter().flat_map(|last_sequence| [last_sequence, LAST_SEQUENCE_TAG]));
        Self::Record { parts }
    }

    /// Returns the parts of a record, without its last sequence number, or `None` for another kind.
    pub fn get_parts(&self) -> Option<&[u64]> {
        let Self::Record { parts } = self else { return None };
        Some(if let [parts @ .., _, LAST_SEQUENCE_TAG] = &parts[..] { parts } else { parts })
    }

    /// Lists the parts that count for a record at `sequence`.
    pub fn list_parts(&self, sequence: u64) -> Vec<u64> {
        let parts = self.get_parts().unwrap_or_default().iter().copied();
        parts.take(MAX_PART_COUNT).filter(|part| *part < sequence).collect()
    }

    /// Returns the sequence number beyond which the record has no effect.
    pub fn get_last_sequence(&self) -> Option<u64> {
        let Self::Record { parts } = self else { return None };
        parts.get(self.get_parts()?.len()).copied()
    }

    /// Returns true if every device must replay the entry.
    pub fn is_metadata(&self) -> bool {
        match self {
            Self::Record { .. } | Self::Keys => true,
            Self::Blob { is_private, .. } => *is_private,
            Self::Pack | Self::Part | Self::Page => false,
        }
    }
}

/// Returns the start of an entry, with the capacity for the blob of its body, which has `body_length` bytes of plaintext.
pub fn seal_header(header_cipher: &BlobCipher, mut header: Header, body_length: usize) -> Vec<u8> {
    assert!(body_length <= MAX_PLAINTEXT_BYTES, "the caller limits the body's length");
    let body_kind = BodyKind::Record { parts: Vec::new() };
    let guard = HeaderVersion1 { range: 0..0, sequences: Vec::new(), key: GUARD_KEY, body_kind };
    let length =
        2 * (1 + size_of::<u16>()) + 3 * ENVELOPE_OVERHEAD_BYTES + encode(&(&guard, &header)).len() + body_length;
    header.padding = (is_data_length(length) == header.body_kind.is_metadata()).then_some(0);
    let [guard, header] = [encode(&guard), encode(&header)].map(|header| {
        let header = header_cipher.encrypt_blob(&header).expect("a header has less than MAX_HEADER_BYTES");
        [&[HEADER_TAG][..], &(header.len() as u16).to_le_bytes(), &header].concat()
    });
    let mut entry = [guard, header].concat();
    entry.reserve_exact(body_length + ENVELOPE_OVERHEAD_BYTES);
    entry
}

/// Returns the header and the encrypted body, or `None` if the blob is deleted or not a vault's.
pub fn open_header<'a>(header_cipher: &BlobCipher, blob: &'a [u8]) -> Option<(Header, &'a [u8])> {
    let (HeaderVersion1 { range, sequences, key, body_kind }, rest) = decrypt_prefix(header_cipher, blob)?;
    let (header, body) = if key == GUARD_KEY {
        decrypt_prefix(header_cipher, rest)?
    } else {
        let runs = sequences.into_iter().map(|sequence| sequence..sequence.saturating_add(1)).collect();
        (
            Header { link: Link { range, runs, ..Link::default() }, key, body_kind, padding: None, is_version_1: true },
            rest,
        )
    };
    let has_valid_length = header.is_version_1 || is_data_length(blob.len()) != header.body_kind.is_metadata();
    (has_valid_length && blob.len() - body.len() <= MAX_HEADER_BYTES).then_some((header, body))
}

fn decrypt_prefix<'a, T: BorshDeserialize>(cipher: &BlobCipher, blob: &'a [u8]) -> Option<(T, &'a [u8])> {
    let (length, rest) = blob.strip_prefix(&[HEADER_TAG])?.split_first_chunk()?;
    let (header, rest) = rest.split_at_checked(u16::from_le_bytes(*length).into())?;
    Some((decode(&cipher.decrypt_blob(header).ok()?).ok()?, rest))
}

pub fn compress_bytes(bytes: &[u8]) -> Vec<u8> {
    COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(bytes)).expect("compression into a Vec cannot fail")
}

/// Like [`compress_bytes`], for a pack of one chunk whose writer cannot read it again. Only such a frame has a checksum.
pub fn compress_stream_chunk(bytes: &[u8]) -> Vec<u8> {
    let compress_chunk = |compressor: &mut Compressor<'_>| {
        compressor.include_checksum(true)?;
        let frame = compressor.compress(bytes);
        compressor.include_checksum(false).and(frame)
    };
    COMPRESSOR.with_borrow_mut(compress_chunk).expect("compression into a Vec cannot fail")
}

/// Returns true if `frame` is from [`compress_stream_chunk`].
pub fn is_stream_chunk(frame: &[u8]) -> bool {
    // RFC 8878, section 3.1.1.1.1: bit 2 of the byte after the magic number is the Content_Checksum_Flag.
    frame.get(4).is_some_and(|descriptor| descriptor & 4 != 0)
}

pub fn decompress_bytes(sequence: u64, frame: &[u8], max_length: usize) -> Result<Vec<u8>> {
    let to_error = |reason| VaultError::Malformed { sequence, reason };
    let length = zstd::zstd_safe::get_frame_content_size(frame).ok().flatten().filter(|&n| n <= max_length as u64);
    let length = length.ok_or_else(|| to_error(format!("it is not a frame of at most {max_length} bytes")))?;
    DECOMPRESSOR
        .with_borrow_mut(|decompressor| decompressor.decompress(frame, length as usize))
        .map_err(|error| to_error(error.to_string()))
}
