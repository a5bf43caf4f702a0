//! The encoding in which providers copy a range. It omits what the receiver knows or must recompute anyway.
//!
//! An entry adds 24 bytes to its blob, where a [`LogRange`] adds 121.

use std::collections::HashMap;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::{HashedRange, LogPosition, LogRange};
use crate::error::{check_field, check_limit};
use crate::limits::MAX_RANGE_ENTRIES;
use crate::{
    BucketId, CollapsedRun, DeletionProof, Digest, Entry, EntryHeader, EntryKind, PublicKey, VerifyError, WriteId,
};

const _: () = assert!(MAX_RANGE_ENTRIES <= u16::MAX as u64);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PackedRange {
    start: LogPosition,
    writers: Vec<PublicKey>,
    headers: Vec<PackedHeader>,
    /// The blobs that are not deleted, in order.
    blobs: Bytes,
    runs: Vec<CollapsedRun>,
    deletions: Vec<DeletionProof>,
    path: Vec<Digest>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct PackedHeader {
    kind: EntryKind,
    write_id: WriteId,
    writer_index: u16,
    blob_length: u32,
    /// Present only if the blob is left out.
    blob_hash: Option<Digest>,
}

impl From<LogRange> for PackedRange {
    /// Requires at most [`MAX_RANGE_ENTRIES`] entries.
    fn from(LogRange { start, entries, runs, deletions, path }: LogRange) -> Self {
        let (mut writers, mut writer_indexes) = (Vec::new(), HashMap::new());
        let mut blobs = Vec::with_capacity(entries.iter().map(|entry| entry.blob.len()).sum());
        let pack_entry = |Entry { header, blob }: &Entry| {
            let EntryHeader { kind, write_id, writer, blob_length, .. } = *header;
            let writer_index = *writer_indexes.entry(writer).or_insert_with(|| {
                writers.push(writer);
                (writers.len() - 1) as u16
            });
            blobs.extend_from_slice(blob);
            let blob_hash = (blob.len() != blob_length as usize).then_some(header.blob_hash);
            PackedHeader { kind, write_id, writer_index, blob_length, blob_hash }
        };
        let headers = entries.iter().map(pack_entry).collect();
        Self { start, writers, headers, blobs: blobs.into(), runs, deletions, path }
    }
}

impl PackedRange {
    /// Restores the entries of `bucket`, and hashes each blob once.
    pub fn unpack(self, bucket: BucketId) -> Result<HashedRange, VerifyError> {
        let Self { start, writers, headers, mut blobs, runs, deletions, path } = self;
        check_limit("entry count", headers.len(), MAX_RANGE_ENTRIES as usize)?;
        let mut entries = Vec::with_capacity(headers.len());
        for PackedHeader { kind, write_id, writer_index, blob_length, blob_hash } in headers {
            check_limit("writer count", usize::from(writer_index) + 1, writers.len())?;
            let writer = writers[usize::from(writer_index)];
            entries.push(match blob_hash {
                Some(blob_hash) => {
                    let header = EntryHeader { bucket, kind, write_id, writer, blob_length, blob_hash };
                    Entry { header, blob: Bytes::new() }
                }
                None => {
                    check_limit("blob length", blob_length as usize, blobs.len())?;
                    Entry::new(bucket, kind, write_id, writer, blobs.split_to(blob_length as usize))?
                }
            });
        }
        check_field("unused blob bytes", 0, blobs.len())?;
        // The hash of every other blob was just computed from its bytes.
        let verify_blob = |entry: &Entry| if entry.blob.is_empty() { entry.verify_blob() } else { Ok(()) };
        Ok(HashedRange::new(LogRange { start, entries, runs, deletions, path }, verify_blob))
    }
}
