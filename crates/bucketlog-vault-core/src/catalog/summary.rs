//! What remains of a version after `gc` or `rm`. With it, `sync` tells an outdated copy of a file from an edit.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::encode;
use rangemap::RangeSet;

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

    /// Lists the number of every version that `path` ever had, oldest first, and false for a removal. It needs the history.
    pub(super) fn list_transitions(&self, path: &VaultPath) -> Vec<(u64, bool)> {
        let summaries = self.summaries.get(&hash_path(path)).into_iter().flatten();
        let versions = self.get_versions(path).iter().map(|item| (item.number, item.state != VersionState::Removed));
        let mut transitions = Vec::from_iter(summaries.map(|item| (item.number, item.node.is_some())).chain(versions));
        transitions.sort_unstable();
        transitions.dedup();
        transitions
    }

    /// Returns true if `path` existed after the record `number`. It needs the history.
    pub(super) fn has_existed(&self, path: &VaultPath, number: u64) -> bool {
        self.list_transitions(path).iter().rfind(|item| item.0 <= number).is_some_and(|item| item.1)
    }

    /// Returns the contents of the version number `version` of `path`, also if it is discarded. It needs the history.
    pub fn find_content_id(&self, path: &VaultPath, version: u64) -> Option<ContentId> {
        let mut versions = self.get_versions(path).iter().rev().filter(|item| item.number == version);
        versions.find_map(Version::node).map(|node| node.content.compute_id()).or_else(|| {
            let summaries = self.summaries.get(&hash_path(path))?.iter().filter(|item| item.number == version);
            summaries.rev().find_map(|summary| summary.node).map(|node| node.content_id)
        })
    }

    /// Returns the contents that the record `number` has removed from `path`. It needs the history.
    pub(super) fn find_removed_content_id(&self, path: &VaultPath, number: u64) -> Option<ContentId> {
        let transitions = self.list_transitions(path);
        let index = transitions.iter().position(|transition| *transition == (number, false))?;
        self.find_content_id(path, transitions[index.checked_sub(1)?].0)
    }

    /// Lists the directories at and below `root` that had a child as of `version` whose name a compaction has dropped.
    pub fn list_incomplete_directories(&self, root: &VaultPath, version: u64) -> Vec<VaultPath> {
        let paths = root.is_root().then_some(root).into_iter().chain(self.walk_tree(root).map(|(path, _)| path));
        paths.filter(|path| self.get_incomplete_versions(path).contains(&version)).cloned().collect()
    }

    /// Returns the summaries that record, for the parents of the sorted `dropped_paths`, at which versions those existed.
    ///
    /// Each range of versions is two removals with its bounds as numbers, under a hash that no path has.
    pub(super) fn summarize_dropped_paths(&self, dropped_paths: &[&VaultPath]) -> Vec<(PathHash, Vec<VersionSummary>)> {
        let mut parents = BTreeMap::new();
        for path in dropped_paths {
            // A dropped directory existed whenever its children did.
            let Some(parent) = path.parent().filter(|parent| dropped_paths.binary_search(&parent).is_err()) else {
                continue;
            };
            let ranges = parents.entry(parent).or_insert_with_key(|parent| self.get_incomplete_versions(parent));
            let pairs = self.get_versions(path).windows(2).filter(|pair| pair[0].state != VersionState::Removed);
            ranges.extend(pairs.map(|pair| pair[0].number..pair[1].number).filter(|range| !range.is_empty()));
        }
        let to_summaries = |(parent, ranges): (VaultPath, RangeSet<u64>)| {
            let bounds = ranges.into_iter().flat_map(|range| [range.start, range.end]);
            (
                hash_children(&parent),
                bounds.map(|number| VersionSummary { number, node: None, is_restorable: false }).collect(),
            )
        };
        parents.into_iter().map(to_summaries).collect()
    }

    fn get_incomplete_versions(&self, directory: &VaultPath) -> RangeSet<u64> {
        let pairs = self.summaries.get(&hash_children(directory)).into_iter().flat_map(|bounds| bounds.chunks_exact(2));
        pairs.map(|pair| pair[0].number..pair[1].number).filter(|range| !range.is_empty()).collect()
    }
}

pub(super) type PathHash = [u8; 12];

pub(super) fn hash_path(path: &VaultPath) -> PathHash {
    hash_bytes(path.as_bytes())
}

fn hash_children(directory: &VaultPath) -> PathHash {
    hash_bytes(&[directory.as_bytes(), b"/"].concat())
}

fn hash_bytes(bytes: &[u8]) -> PathHash {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes")
}
