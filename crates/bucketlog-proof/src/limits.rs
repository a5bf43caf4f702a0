//! Limits that all parties apply identically.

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
/// The largest proof or receipt file. With the longest paths and indentation, one has about 30 KB.
pub const MAX_FILE_BYTES: usize = 1 << 20;
/// The time within which a receipt must be covered by an anchored checkpoint.
pub const RECEIPT_DEADLINE_MS: u64 = 30_000;

const _: () = assert!(MAX_BLOB_BYTES <= MAX_ROUND_BYTES);
