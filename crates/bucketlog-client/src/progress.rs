//! The progress of a copy of a bucket.

/// How much of a bucket an export, import or migration has copied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CopyProgress {
    /// The number of entries copied, including those of an earlier attempt.
    pub size: u64,
    /// The total length of their blobs.
    pub byte_count: u64,
    /// The number of entries to copy, which can grow.
    pub total_size: u64,
    /// The total length of their blobs.
    pub total_byte_count: u64,
}
