//! The metadata that devices append to the log.

use std::time::{SystemTime, UNIX_EPOCH};

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::Digest;

use super::VaultPath;

/// The permission bits that are stored. Set-user-ID, set-group-ID and sticky bits are not.
pub(super) const MODE_MASK: u32 = 0o777;

/// A time as the file system stores it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Timestamp {
    /// Seconds since the Unix epoch.
    pub seconds: i64,
    /// The fraction of the second.
    pub nanoseconds: u32,
}

impl Timestamp {
    pub(super) fn now() -> Self {
        Self::from_system_time(SystemTime::now())
    }

    pub(super) fn from_system_time(time: SystemTime) -> Self {
        let duration = time.duration_since(UNIX_EPOCH).unwrap_or_default();
        Self { seconds: duration.as_secs() as i64, nanoseconds: duration.subsec_nanos() }
    }
}

/// A file, directory or symbolic link.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Node {
    /// The type and the contents.
    pub content: Content,
    /// The permission bits.
    pub mode: u32,
    /// The modification time.
    pub modified: Timestamp,
}

/// The type and contents of a [`Node`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Content {
    /// A regular file.
    File {
        /// The length in bytes.
        size: u64,
        /// The BLAKE3 hash of each chunk, in order.
        chunks: Vec<Digest>,
    },
    /// A directory. Its children are the paths below it.
    Directory,
    /// A symbolic link, which is never followed.
    Symlink {
        /// The link's text.
        target: Vec<u8>,
    },
}

impl Node {
    /// Returns true for a directory.
    pub fn is_directory(&self) -> bool {
        self.content == Content::Directory
    }

    /// Returns the length of a regular file, and 0 for other types.
    pub fn size(&self) -> u64 {
        if let Content::File { size, .. } = self.content { size } else { 0 }
    }

    pub(super) fn chunks(&self) -> &[Digest] {
        if let Content::File { chunks, .. } = &self.content { chunks } else { &[] }
    }
}

/// Operations that apply together, in order.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Record {
    /// The writing profile's random, non-zero ID.
    pub device: u64,
    /// The writer's clock, for display only.
    pub time: Timestamp,
    pub operations: Vec<Operation>,
}

/// A `base` is the version of the path that the writer's change starts from.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum Operation {
    /// Locates chunks, which lie consecutively in the pack at `sequence`. It replaces their earlier locations.
    IndexPack { sequence: u64, chunks: Vec<(Digest, u32)> },
    /// Adds a version. A different current version other than `base` is kept as a conflict copy.
    Write { path: VaultPath, base: Option<u64>, node: Node },
    /// Removes the path if its current version is `base` and it has no children.
    Remove { path: VaultPath, base: u64 },
    /// Removes each path of the tree whose current version precedes `log_size`.
    RemoveTree { path: VaultPath, log_size: u64 },
    /// Releases the contents of the tree's old versions that precede `log_size`, except each path's newest ones.
    DiscardVersions { path: VaultPath, log_size: u64, keep_count: u32 },
    /// Allows the deletion of the pack, unless a version uses it at this point of the log.
    RetirePack { sequence: u64 },
    /// Marks an entry as padding, which any writer may delete when the bucket is full.
    AddReserve { sequence: u64 },
    /// Adds a version with the same contents, if the current version is `base`.
    SetAttributes { path: VaultPath, base: u64, mode: u32, modified: Timestamp },
}
