//! What remains of a version after `gc` or `rm`. With it, `sync` tells an outdated copy of a file from an edit.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::encode;

use super::{Catalog, Version, VersionState};
use crate::{Content, Node, Timestamp, VaultPath};

/// The first 8 bytes of the BLAKE3 hash of a [`Content`]. It is compared among the versions of one path only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct ContentId(pub [u8; 8]);

/// A [`Node`] without its chunk list or link target.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NodeSummary {
    /// Identifies the type and the contents.
    pub content_id: ContentId,
    /// The permission bits.
    pub mode: u32,
    /// The modification time.
    pub modified: Timestamp,
}

/// One version of a path, which may have been discarded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VersionSummary {
    /// The [`Version::number`].
    pub number: u64,
    /// `None` for a removal.
    pub node: Option<NodeSummary>,
    /// True if the vault still holds the node.
    pub is_restorable: bool,
}

impl Content {
    /// Returns a hash that is equal for equal contents.
    pub fn compute_id(&self) -> ContentId {
        ContentId(*blake3::hash(&encode(self)).as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

impl Node {
    /// Returns the attributes and the [`ContentId`].
    pub fn to_summary(&self) -> NodeSummary {
        NodeSummary { content_id: self.content.compute_id(), mode: self.mode, modified: self.modified }
    }
}

impl Catalog {
    /// Returns the highest number of a discarded version. It needs the history.
    pub fn find_last_discarded_version(&self) -> Option<u64> {
        let summaries = self.summaries.values().flatten().filter(|summary| summary.node.is_some());
        summaries.map(|summary| summary.number).max()
    }

    /// Lists every version that `path` ever had, oldest first. It needs the history.
    pub fn list_summaries(&self, path: &VaultPath) -> Vec<VersionSummary> {
        let summarize = |version: &Version| VersionSummary {
            number: version.number,
            node: version.node().map(|node| node.to_summary()),
            is_restorable: version.node().is_some_and(|node| self.chunks.has_content(node)),
        };
        let versions = self.get_versions(path).iter().filter(|version| version.state != VersionState::Discarded);
        let mut summaries = self.summaries.get(&hash_path(path)).cloned().unwrap_or_default();
        summaries.extend(versions.map(summarize));
        // A record that replaces a directory by a file first removes it.
        summaries.sort_by_key(|summary| (summary.number, summary.node.is_some()));
        summaries
    }
}

pub(super) type PathHash = [u8; 12];

pub(super) fn hash_path(path: &VaultPath) -> PathHash {
    *blake3::hash(path.as_bytes()).as_bytes().first_chunk().expect("a hash has 32 bytes")
}
