//! The blob of a vault's entry: `2 || header length || encrypted header || encrypted body`.
//!
//! The header has its own key, which never changes. A device can therefore find the entries that give it newer keys.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{decode, encode};
use bytes::Bytes;

use super::error::{FileError, Result};
use super::keyring::KeyId;
use crate::{BlobCipher, MAX_PLAINTEXT_BYTES};

/// The most chunk bytes in a pack, and the most bytes in any other body. The rest of a blob is left for the header.
pub(super) const PACK_BYTES: usize = MAX_PLAINTEXT_BYTES - 4096;
/// The most bytes in a record before compression.
pub(super) const MAX_RECORD_BYTES: usize = 256 << 20;
/// The most sequence numbers in a [`Link`].
pub(super) const MAX_LINK_LENGTH: usize = 64;

/// Distinguishes these blobs from those of [`BlobCipher::encrypt_blob`].
const VERSION: u8 = 2;
const COMPRESSION_LEVEL: i32 = 1;

/// Returns true if `blob` is part of a vault's files, and so is not for [`BlobCipher::decrypt_blob`].
pub fn is_file_entry(blob: &[u8]) -> bool {
    blob.first() == Some(&VERSION)
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Header {
    pub link: Link,
    /// The key of the body.
    pub key: KeyId,
    pub body_kind: BodyKind,
}

/// Lists all metadata entries in a range of the log, so that a reader skips the packs between them.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Link {
    pub range: Range<u64>,
    pub sequences: Vec<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum BodyKind {
    /// Compressed chunks.
    Pack,
    /// A leading piece of a compressed record that exceeds one entry, or a reserve.
    Part,
    /// The last piece of a compressed record.
    Record { parts: Vec<u64> },
    /// A [`super::keyring::KeyShare`].
    Keys,
}

impl BodyKind {
    /// Returns true if every device must replay the entry.
    pub fn is_metadata(&self) -> bool {
        matches!(self, Self::Record { .. } | Self::Keys)
    }
}

pub(super) fn seal_entry(header_cipher: &BlobCipher, header: &Header, body_cipher: &BlobCipher, body: &[u8]) -> Bytes {
    let header = header_cipher.encrypt_blob(&encode(header)).expect("a header has less than 4 KiB");
    let body = body_cipher.encrypt_blob(body).expect("a body exceeds PACK_BYTES only by its compression frame");
    [&[VERSION][..], &(header.len() as u16).to_le_bytes(), &header, &body].concat().into()
}

/// Returns the header and the encrypted body, or `None` if the blob is deleted or not a vault's.
pub(super) fn open_header<'a>(header_cipher: &BlobCipher, blob: &'a [u8]) -> Option<(Header, &'a [u8])> {
    let (length, rest) = blob.strip_prefix(&[VERSION])?.split_first_chunk()?;
    let (header, body) = rest.split_at_checked(u16::from_le_bytes(*length).into())?;
    Some((decode(&header_cipher.decrypt_blob(header).ok()?).ok()?, body))
}

pub(super) fn compress_bytes(bytes: &[u8]) -> Vec<u8> {
    zstd::bulk::compress(bytes, COMPRESSION_LEVEL).expect("compression into a Vec cannot fail")
}

pub(super) fn decompress_bytes(sequence: u64, frame: &[u8], max_length: usize) -> Result<Vec<u8>> {
    let to_error = |reason| FileError::Malformed { sequence, reason };
    let length = zstd::zstd_safe::get_frame_content_size(frame).ok().flatten().filter(|&n| n <= max_length as u64);
    let length = length.ok_or_else(|| to_error(format!("it is not a frame of at most {max_length} bytes")))?;
    zstd::bulk::decompress(frame, length as usize).map_err(|error| to_error(error.to_string()))
}
