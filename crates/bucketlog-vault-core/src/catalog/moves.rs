//! Detects a possible move between two buckets, which is a copy in one log and a removal in the other.
//!
//! No operation links the two, and `sync` and release 0.4 store them as unrelated changes. But one device writes both, and
//! the copy has the removed file's contents and modification time. An unrelated file may have them too, so a match never
//! identifies a file.

use std::collections::{HashMap, HashSet};

use super::summary::hash_path;
use super::{Catalog, ContentId, NodeSummary, PathRemoval, Version, VersionSummary};
use crate::{Content, Timestamp, VaultPath};

/// The file system through which `sync` moves a file may round its time by this much.
const MAX_ROUNDING_SECONDS: u64 = 2;

/// What one record has removed at and below one path.
pub struct RemovedTree {
    root: VaultPath,
    /// The record's device, unless a compaction has dropped it.
    device: Option<u64>,
    /// The root, and the other paths that were no directories.
    items: HashMap<ContentId, Vec<RemovedItem>>,
}

struct RemovedItem {
    /// Relative to the root.
    path: VaultPath,
    modified: Timestamp,
    /// The [`Version::time`], unless a compaction has dropped it.
    write_time: Option<Timestamp>,
}

/// The versions of a bucket that may be copies of a [`RemovedTree`]. The others may be its sources.
#[derive(Clone, Copy)]
pub struct CopyRange {
    /// No lower version number is a copy.
    pub min_number: u64,
    /// A lower version is a copy only if its record is dated later than that of the removed version.
    pub known_size: u64,
}

impl RemovedTree {
    /// Returns the [`Version::device`] of the removal, if that is known.
    pub fn get_device(&self) -> Option<u64> {
        self.device
    }

    fn list_equal_items(&self, node: NodeSummary) -> impl Iterator<Item = &RemovedItem> {
        let is_directory = node.content_id == Content::Directory.compute_id();
        self.items.get(&node.content_id).into_iter().flatten().filter(move |item| match is_directory {
            true => item.modified == node.modified,
            false => item.modified.seconds.abs_diff(node.modified.seconds) <= MAX_ROUNDING_SECONDS,
        })
    }
}

impl Catalog {
    /// It needs the history.
    pub fn describe_removal(&self, removal: &PathRemoval) -> RemovedTree {
        let (root, number, directory_id) = (&removal.root, removal.number, Content::Directory.compute_id());
        let mut items = HashMap::<_, Vec<_>>::new();
        for path in self.versions.range(root.get_descendant_range()).map(|(path, _)| path).chain([root]) {
            let summaries = self.list_summaries(path);
            let pair = summaries.windows(2).find(|pair| pair[1].number == number && pair[1].node.is_none());
            let removed = pair.and_then(|pair| Some((pair[0].number, pair[0].node?)));
            if let Some((number, node)) = removed.filter(|(_, node)| path == root || node.content_id != directory_id) {
                let write_time = self.find_version(path, number).map(|version| version.time);
                // `sync` keeps the local time of a file whose later version has the same contents.
                let earlier = summaries.iter().filter(|summary| summary.number <= number).filter_map(|item| item.node);
                for NodeSummary { modified, .. } in earlier.filter(|other| other.content_id == node.content_id) {
                    let item = RemovedItem { path: path.strip_prefix(root), modified, write_time };
                    items.entry(node.content_id).or_default().push(item);
                }
            }
        }
        let device = self.find_version(root, number).map(|version| version.device);
        RemovedTree { root: root.clone(), device, items }
    }

    /// Returns true if this bucket has had a possible copy of another one's `tree`. It needs the history.
    pub fn has_possible_copy(&self, tree: &RemovedTree, range: CopyRange) -> bool {
        let is_copy = |path: &VaultPath, number: u64, item: &RemovedItem| {
            let version = self.find_version(path, number);
            let is_later = version.zip(item.write_time).is_some_and(|(version, time)| version.time > time);
            (is_later || number >= range.known_size)
                && version.zip(tree.device).is_none_or(|(version, device)| version.device == device)
                && path.list_ancestors().any(|root| item.path.add_prefix(&root) == *path)
        };
        let has_copy = |path: &VaultPath| {
            let summaries = self.list_summaries(path).into_iter().filter(|summary| summary.number >= range.min_number);
            let mut nodes = summaries.filter_map(|summary| Some((summary.number, summary.node?)));
            nodes.any(|(number, node)| tree.list_equal_items(node).any(|item| is_copy(path, number, item)))
        };
        // `sync` may find a file both moved and changed.
        let root_item = tree.items.values().flatten().find(|item| item.path.is_root());
        let has_changed_copy = |path: &VaultPath| {
            let mut previous = None;
            self.list_summaries(path).into_iter().any(|VersionSummary { number, node, .. }| {
                std::mem::replace(&mut previous, node).is_none()
                    && node.is_some()
                    && number >= range.min_number
                    && self.find_version(path, number).is_some_and(|version| Some(version.device) == tree.device)
                    && root_item.is_some_and(|item| is_copy(path, number, item))
            })
        };
        let has_name = |path: &&VaultPath| path.name_bytes() == tree.root.name_bytes();
        self.versions.keys().filter(has_name).any(has_changed_copy)
            || self.versions.keys().any(has_copy)
            || self.has_deleted_copy(tree, range)
    }

    /// Returns true if `own_device`, or the device that has removed `tree`, has written its root back unchanged.
    pub fn is_tree_restored(&self, tree: &RemovedTree, own_device: u64) -> bool {
        let Some((version, node)) = self.get_current(&tree.root) else { return false };
        let mut items = tree.items.get(&node.content.compute_id()).into_iter().flatten();
        (version.device == own_device || Some(version.device) == tree.device)
            && items.any(|item| item.path.is_root() && item.modified == node.modified)
    }

    /// Returns true if the catalog has a version that `device` has written.
    pub fn has_writer(&self, device: u64) -> bool {
        self.versions.values().flatten().any(|version| version.device == device)
    }

    fn has_deleted_copy(&self, tree: &RemovedTree, range: CopyRange) -> bool {
        let named_hashes: HashSet<_> = self.versions.keys().map(hash_path).collect();
        let summaries = self.summaries.iter().filter(|(hash, _)| !named_hashes.contains(*hash)).flat_map(|item| item.1);
        let later = summaries.filter(|summary| summary.number >= range.min_number.max(range.known_size));
        later.filter_map(|summary| summary.node).any(|node| tree.list_equal_items(node).next().is_some())
    }

    fn find_version(&self, path: &VaultPath, number: u64) -> Option<&Version> {
        self.get_versions(path).iter().rfind(|version| version.number == number)
    }
}
