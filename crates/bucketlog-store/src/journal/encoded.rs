//! Records that are encoded and checksummed before the journal is locked, so that the lock covers only a copy.

use std::cell::Cell;
use std::ops::Range;

use borsh::BorshSerialize;
use bucketlog_proof::Entry;
use smallvec::SmallVec;

use super::frame::{Header, RecordKind};

/// A longer blob is copied straight into the journal. One checksum over a shorter one's copy is faster than three.
const MAX_INLINE_BLOB_BYTES: usize = 512;
/// A larger buffer is not kept for reuse.
const MAX_SPARE_BYTES: usize = 64 << 10;

thread_local! {
    /// Unlike a new allocation, this buffer is in the processor's cache.
    static SPARE_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// Returns the encoding of `value` in one allocation of exactly its length.
pub(crate) fn encode_boxed(value: &impl BorshSerialize) -> Box<[u8]> {
    let mut scratch = EncodedRecords::with_capacity(0);
    value.serialize(&mut scratch.bytes).expect("writing to memory cannot fail");
    scratch.bytes.as_slice().into()
}

pub(crate) struct EncodedRecords<'a> {
    bytes: Vec<u8>,
    records: SmallVec<[EncodedRecord<'a>; 1]>,
}

struct EncodedRecord<'a> {
    header: Header,
    /// The body, apart from `blob`, which belongs at `blob_index`.
    indexes: Range<usize>,
    blob_index: usize,
    blob: &'a [u8],
}

impl<'a> EncodedRecords<'a> {
    pub fn from_record(kind: RecordKind, body: &impl BorshSerialize) -> Self {
        let mut records = Self::with_capacity(1);
        records.push_record(kind, body, &[], &());
        records
    }

    /// Encodes one `Entry` record for each entry and the value that follows it.
    pub fn from_entries(entries: impl ExactSizeIterator<Item = (&'a Entry, impl BorshSerialize)>) -> Self {
        let mut records = Self::with_capacity(entries.len());
        for (Entry { header, blob }, suffix) in entries {
            records.push_record(RecordKind::Entry, &(header, blob.len() as u32), blob, &suffix);
        }
        records
    }

    /// Lists each record's header and the parts of its body.
    pub(super) fn list_records(&self) -> impl Iterator<Item = (Header, [&[u8]; 3])> {
        self.records.iter().map(|EncodedRecord { header, indexes, blob_index, blob }| {
            (*header, [&self.bytes[indexes.start..*blob_index], blob, &self.bytes[*blob_index..indexes.end]])
        })
    }

    fn with_capacity(record_count: usize) -> Self {
        Self { bytes: SPARE_BUFFER.take(), records: SmallVec::with_capacity(record_count) }
    }

    fn push_record(
        &mut self,
        kind: RecordKind,
        prefix: &impl BorshSerialize,
        mut blob: &'a [u8],
        suffix: &impl BorshSerialize,
    ) {
        let (start, bytes) = (self.bytes.len(), &mut self.bytes);
        prefix.serialize(bytes).expect("writing to memory cannot fail");
        if blob.len() <= MAX_INLINE_BLOB_BYTES {
            bytes.extend_from_slice(std::mem::take(&mut blob));
        }
        let blob_index = bytes.len();
        suffix.serialize(bytes).expect("writing to memory cannot fail");
        let header = match blob {
            [] => Header::new(kind, &bytes[start..]),
            _ => Header::from_parts(kind, &[&bytes[start..blob_index], blob, &bytes[blob_index..]]),
        };
        self.records.push(EncodedRecord { header, indexes: start..bytes.len(), blob_index, blob });
    }
}

impl Drop for EncodedRecords<'_> {
    fn drop(&mut self) {
        if self.bytes.capacity() <= MAX_SPARE_BYTES {
            self.bytes.clear();
            SPARE_BUFFER.set(std::mem::take(&mut self.bytes));
        }
    }
}
