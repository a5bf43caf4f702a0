//! The result of replaying the records: every version of every path. It performs no I/O.

mod chunks;
mod replay;
mod summary;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub(super) use self::chunks::{ChunkIndex, ChunkLocation, PackUsage};
pub use self::summary::{ContentId, NodeSummary, VersionSummary};
use super::error::{FileError, Result};
use super::{Node, Timestamp, VaultPath};

/// One state of one path.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version {
    /// The sequence number of the record that created the version.
    pub number: u64,
    /// The writer's clock at that time.
    pub time: Timestamp,
    /// The writing profile's random ID, or 0 for a conflict copy.
    pub device: u64,
    /// What the path held.
    pub state: VersionState,
}

/// What a path held in one [`Version`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum VersionState {
    /// A node that can be restored.
    Stored(Arc<Node>),
    /// A file whose contents have been released.
    Discarded,
    /// Nothing.
    Removed,
}

/// A path that exists.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Item {
    /// The path from the vault's root.
    pub path: VaultPath,
    /// The [`Version::number`].
    pub version: u64,
    /// The type, contents and attributes.
    pub node: Arc<Node>,
}

/// Two concurrent changes of one path, both of which were kept.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Conflict {
    /// The path that both changed.
    pub path: VaultPath,
    /// The path of the version that lost the name.
    pub copy: VaultPath,
}

/// The current versions always form a tree: each one's parent is a directory.
#[derive(Default)]
pub(super) struct Catalog {
    /// Oldest first, and never empty.
    versions: BTreeMap<VaultPath, Vec<Version>>,
    discarded_nodes: BTreeMap<(VaultPath, u64), NodeSummary>,
    pub chunks: ChunkIndex,
    /// By the sequence number of the record that caused them.
    conflicts: BTreeMap<u64, Vec<Conflict>>,
    /// Records that changed no path, because they needed a retired chunk.
    rejected_records: BTreeSet<u64>,
}

impl Version {
    /// Returns the node, if it can be restored.
    pub fn node(&self) -> Option<&Arc<Node>> {
        if let VersionState::Stored(node) = &self.state { Some(node) } else { None }
    }
}

impl Catalog {
    pub fn get_versions(&self, path: &VaultPath) -> &[Version] {
        self.versions.get(path).map_or(&[], Vec::as_slice)
    }

    /// Returns the current version and its node, if the path exists.
    pub fn get_current(&self, path: &VaultPath) -> Option<(&Version, &Arc<Node>)> {
        let version = self.get_versions(path).last()?;
        Some((version, version.node()?))
    }

    pub fn is_directory(&self, path: &VaultPath) -> bool {
        path.is_root() || self.get_current(path).is_some_and(|(_, node)| node.is_directory())
    }

    /// Returns the versions of `root` and of all paths that were ever below it, parents first.
    pub fn walk_tree(
        &self,
        root: &VaultPath,
    ) -> impl DoubleEndedIterator<Item = (&VaultPath, &Vec<Version>)> + use<'_> {
        self.versions.get_key_value(root).into_iter().chain(self.versions.range(root.get_descendant_range()))
    }

    /// Lists `root` and its descendants as of the record `version`, or now. The vault's root itself is not listed.
    pub fn list_tree(&self, root: &VaultPath, version: Option<u64>) -> Result<Vec<Item>> {
        let mut items = Vec::new();
        for (path, versions) in self.walk_tree(root) {
            let Some(found) = versions.iter().rfind(|found| version.is_none_or(|last| found.number <= last)) else {
                continue;
            };
            let (path, version) = (path.clone(), found.number);
            match &found.state {
                VersionState::Stored(node) => items.push(Item { path, version, node: node.clone() }),
                VersionState::Discarded => return Err(FileError::ContentDeleted { path, version }),
                VersionState::Removed => {}
            }
        }
        if items.is_empty() && !root.is_root() {
            return Err(FileError::NotFound { path: root.clone() });
        }
        Ok(items)
    }

    /// Returns true if a write of `node` needs no upload.
    pub fn can_reuse_content(&self, node: &Node) -> bool {
        self.chunks.has_content(node)
    }

    pub fn get_conflicts(&self, sequence: u64) -> &[Conflict] {
        self.conflicts.get(&sequence).map_or(&[], Vec::as_slice)
    }

    pub fn is_rejected(&self, sequence: u64) -> bool {
        self.rejected_records.contains(&sequence)
    }

    pub fn has_children(&self, path: &VaultPath) -> bool {
        let mut descendants = self.versions.range(path.get_descendant_range());
        descendants.any(|(_, versions)| versions.last().is_some_and(|version| version.node().is_some()))
    }
}
