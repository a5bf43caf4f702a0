//! Limits that all parties apply identically.

use crate::EntryKind;
use crate::market::{LimitError, Limits};

/// The largest blob: 1 MiB of plaintext, and 1 KiB for the client's encryption envelope.
pub const MAX_BLOB_BYTES: usize = (1 << 20) + 1024;
/// The most entries in one round.
pub const MAX_ROUND_ENTRIES: usize = 4096;
/// The most blob bytes in one round.
pub const MAX_ROUND_BYTES: usize = 8 << 20;
/// The most ranges in one delete entry.
pub const MAX_DELETION_RANGES: usize = 128;
/// The most sequence numbers that one delete entry covers.
pub const MAX_DELETION_SEQUENCES: usize = 4096;
/// The most sequence numbers that the delete entries of one round cover.
pub const MAX_ROUND_DELETION_SEQUENCES: usize = 2 * MAX_DELETION_SEQUENCES;
/// The most runs in one collapse entry.
pub const MAX_COLLAPSE_RUNS: usize = 64;
/// The most entries in one range of a log.
pub const MAX_RANGE_ENTRIES: u64 = 4096;
/// The most deletion proofs in one range of a log.
pub const MAX_RANGE_DELETIONS: usize = 256;
/// The most keys in one bucket's policy.
pub const MAX_POLICY_KEYS: usize = 256;
/// The most entries that one writer signature covers.
pub const MAX_ENTRIES_PER_SIGNATURE: usize = 1024;
/// The most buckets that one ledger transaction creates.
pub const MAX_BUCKETS_PER_TRANSACTION: usize = 4096;
/// The most rounds that one ledger transaction submits.
pub const MAX_SUBMISSIONS_PER_TRANSACTION: usize = 1024;
/// The most ledger nodes in a network.
pub const MAX_LEDGER_NODES: usize = 7;
/// The most changes of the ledger's nodes or their addresses in the life of a network.
pub const MAX_CONFIGURATION_CHANGES: usize = 128;
/// The most keys that ledger nodes have in the life of a network. Node indexes are below it.
pub const MAX_LEDGER_KEYS: usize = 128;
/// The largest proof or receipt file. With the longest paths and indentation, one has about 30 KB, and up to 6 KB more
/// for each change of the ledger's nodes.
pub const MAX_FILE_BYTES: usize = 1 << 20;
/// The time within which a receipt must be covered by an anchored checkpoint.
pub const RECEIPT_DEADLINE_MS: u64 = 30_000;

const _: () = assert!(MAX_BLOB_BYTES <= MAX_ROUND_BYTES);

/// The bytes that each entry counts for in [`Limits::check_entry_count`], in addition to its blob.
pub const ENTRY_CHARGE_BYTES: u64 = 256;
/// What [`Limits::check_entry_count`] adds to the write limit, so that the smallest plan can be administered.
const ENTRY_RESERVE_BYTES: u64 = 4 << 20;

impl Limits {
    /// Checks an entry of `kind`, after which the log would have `entry_count` entries of `written_bytes`.
    ///
    /// It bounds the entries that [`Self::check_append`] hardly counts: tiny blobs, delete entries and policies. A bucket
    /// that can take no more blobs can still delete, and one that can no longer delete can still revoke a key.
    pub fn check_entry_count(&self, kind: EntryKind, entry_count: u64, written_bytes: u64) -> Result<(), LimitError> {
        let factor = match kind {
            EntryKind::Blob => 2,
            EntryKind::Delete => 5,
            EntryKind::Policy => 6,
            EntryKind::Collapse => return Ok(()),
        };
        let charged_bytes = entry_count.saturating_mul(ENTRY_CHARGE_BYTES).saturating_add(written_bytes);
        match charged_bytes / factor <= self.write_limit_bytes.saturating_add(ENTRY_RESERVE_BYTES) {
            true => Ok(()),
            false => Err(LimitError::WriteLimitExceeded { write_limit_bytes: self.write_limit_bytes }),
        }
    }
}
