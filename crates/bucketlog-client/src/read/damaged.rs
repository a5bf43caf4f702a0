//! A stored entry that fails verification.

use bucketlog_proof::EntryKind;
use bytes::Bytes;

use crate::Error;

/// An entry whose blob an archive cannot prove.
#[derive(Clone, Debug)]
pub struct DamagedEntry {
    /// The entry's index in the log.
    pub sequence: u64,
    /// `None` if the archive has only the entry's hash.
    pub kind: Option<EntryKind>,
    /// The bytes in the place of the blob, which differ from it.
    pub unverified_blob: Bytes,
    /// What a read of the entry returns.
    pub error: Error,
}
