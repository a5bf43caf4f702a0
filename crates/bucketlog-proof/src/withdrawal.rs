//! Withdrawals, with which a writer makes sure that an unconfirmed blob is never saved later.
//!
//! A withdrawal is a blob entry with fixed bytes. No later round may save another blob with its writer and write ID.
//! Its header follows from that of any such blob, so a primary finds it in the index of entry IDs.

use std::sync::LazyLock;

use crate::{Digest, EntryHeader, EntryKind};

pub const WITHDRAWAL_BLOB: &[u8] = b"bucketlog/withdrawal/1";

static WITHDRAWAL_BLOB_HASH: LazyLock<Digest> = LazyLock::new(|| Digest(blake3::hash(WITHDRAWAL_BLOB).into()));

impl EntryHeader {
    pub fn is_withdrawal(&self) -> bool {
        self.kind == EntryKind::Blob
            && self.blob_length as usize == WITHDRAWAL_BLOB.len()
            && self.blob_hash == *WITHDRAWAL_BLOB_HASH
    }

    /// Returns the header of the entry that withdraws this one. Only a blob that is no withdrawal has one.
    pub fn to_withdrawal(&self) -> Option<Self> {
        (self.kind == EntryKind::Blob && !self.is_withdrawal()).then(|| Self {
            blob_length: WITHDRAWAL_BLOB.len() as u32,
            blob_hash: *WITHDRAWAL_BLOB_HASH,
            ..*self
        })
    }
}
