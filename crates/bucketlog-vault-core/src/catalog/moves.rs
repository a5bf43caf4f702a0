//! Recognizes a move between two buckets, which is a copy in one log and a removal in the other.
//!
//! No operation links the two, and `sync` and release 0.4 store them as unrelated changes. But one device writes both, and
//! the copy has the removed file's contents and modification time.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};

use super::summary::hash_path;
use super::{Catalog, ContentId, NodeSummary, PathRemoval, Version};
use crate::{Content, Timestamp, VaultPath};

/// The file system through which `sync` moves a file may round its time by this much.
const MAX_ROUNDING_SECONDS: u64 = 2;

/// What one record has removed at and below one path.
pub struct RemovedTree {
    root: VaultPath,
    /// The record's device and time, unless a compaction has dropped them.
    author: Option<(u64, Timestamp)>,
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

/// The result of [`Catalog::find_copy`].
pub enum TreeCopy {
    /// The copy's root had `path` after the record `number`.
    Stored { path: VaultPath, number: u64 },
    /// A compaction has dropped the copy's name.
    Deleted,
}

impl RemovedTree {
    /// Returns the [`Version::device`] of the removal, if that is known.
    pub fn get_device(&self) -> Option<u64> {
        self.author.map(|(device, _)| device)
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
                let item = RemovedItem { path: path.strip_prefix(root), modified: node.modified, write_time };
                items.entry(node.content_id).or_default().push(item);
            }
        }
        let author = self.find_version(root, number).map(|version| (version.device, version.time));
        RemovedTree { root: root.clone(), author, items }
    }

    /// Searches this bucket for a copy of another one's `tree` by the device that has removed it. It needs the history.
    pub fn find_copy(&self, tree: &RemovedTree, range: CopyRange) -> Option<TreeCopy> {
        let (mut copies, directory_id) = (Vec::new(), Content::Directory.compute_id());
        for path in self.versions.keys() {
            for summary in self.list_summaries(path).into_iter().filter(|summary| summary.number >= range.min_number) {
                let (Some(node), number) = (summary.node, summary.number) else { continue };
                for item in tree.list_equal_items(node) {
                    let version = self.find_version(path, number);
                    let is_later = version.zip(item.write_time).is_some_and(|(version, time)| version.time > time);
                    let authors = version.zip(tree.author);
                    let root = path.list_ancestors().find(|root| item.path.add_prefix(root) == *path);
                    if let Some(root) = root.filter(|_| is_later || number >= range.known_size)
                        && authors.is_none_or(|(version, (device, _))| version.device == device)
                    {
                        // Among equal copies, the move's is the last one before the removal.
                        let earlier = authors.filter(|(version, (_, time))| version.time <= *time).map(|_| number);
                        let has_name = root.name_bytes() == tree.root.name_bytes();
                        let rank = (node.content_id != directory_id, earlier, has_name, Reverse(number));
                        copies.push((rank, root, number));
                    }
                }
            }
        }
        let copy = copies.into_iter().max().map(|(_, path, number)| TreeCopy::Stored { path, number });
        copy.or_else(|| self.has_deleted_copy(tree, range).then_some(TreeCopy::Deleted))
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
