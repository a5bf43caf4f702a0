//! Which earlier paths belong to a file's history.
//!
//! A rename is a removal and a write in one record, so it meets concurrent changes by their rules. [`Operation::Rename`]
//! only records that the two belong together. Versions stay under the path that they had.

use std::collections::BTreeSet;
use std::sync::OnceLock;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Catalog, Version, VersionState};
use crate::{Content, VaultPath};

/// The versions at and below a source path that precede `number` continue at `destination`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Rename {
    pub number: u64,
    pub destination: VaultPath,
    /// Deletion follows only such a rename. Otherwise any writer could attach a file to one that the owner deletes.
    pub is_privileged: bool,
    /// Caches [`Catalog::is_complete_rename`].
    #[borsh(skip)]
    pub is_complete: OnceLock<bool>,
}

impl Catalog {
    /// Has no effect unless the record `rename.number` has removed `source` and written its contents to the destination.
    pub(super) fn add_rename(&mut self, source: VaultPath, rename: Rename) {
        let [.., previous, removal] = self.get_versions(&source) else { return };
        let Some((current, node)) = self.get_current(&rename.destination) else { return };
        let is_implied = self
            .find_next_rename(&source, previous.number)
            .is_some_and(|(path, next)| next.number == rename.number && path == rename.destination);
        if (removal.number, &removal.state, current.number) == (rename.number, &VersionState::Removed, rename.number)
            && previous.node().is_some_and(|previous| previous.content == node.content)
            && !is_implied
        {
            self.insert_rename(source, rename);
        }
    }

    pub(super) fn insert_rename(&mut self, source: VaultPath, rename: Rename) {
        let renames = self.renames.entry(source).or_default();
        if let Err(index) = renames.binary_search_by_key(&rename.number, |other| other.number) {
            renames.insert(index, rename);
        }
    }

    pub(super) fn list_renames(&self) -> impl Iterator<Item = (&VaultPath, &Rename)> {
        self.renames.iter().flat_map(|(source, renames)| renames.iter().map(move |rename| (source, rename)))
    }

    /// Returns the latest path in this bucket of the file that has the version `number` of `path`. It needs the history.
    pub fn follow_renames(&self, path: &VaultPath, number: u64, needs_privilege: bool) -> VaultPath {
        let steps = self.list_steps(path, number).take_while(|(_, rename)| rename.is_privileged || !needs_privilege);
        steps.last().map_or_else(|| path.clone(), |(path, _)| path)
    }

    /// Calls [`super::History::list_versions`] without regard to shared folders.
    pub fn list_history(&self, root: &VaultPath) -> Vec<(&VaultPath, &Version)> {
        self.get_history(|_| false, &Default::default()).list_versions(root)
    }

    /// Lists the renames of the file that has the version `number` of `path`, each with the path that results.
    pub(super) fn list_steps(&self, path: &VaultPath, number: u64) -> impl Iterator<Item = (VaultPath, &Rename)> {
        std::iter::successors(self.find_next_rename(path, number), |(path, last)| {
            self.find_next_rename(path, last.number)
        })
    }

    /// Returns the first rename after `number` of `path` or an ancestor, and the path that results.
    pub(super) fn find_next_rename(&self, path: &VaultPath, number: u64) -> Option<(VaultPath, &Rename)> {
        let find_rename = |source: VaultPath| {
            let renames = self.renames.get(&source)?;
            renames[renames.partition_point(|rename| rename.number <= number)..].iter().find_map(|rename| {
                let next_path = path.rebase(&source, &rename.destination).ok()?;
                let is_complete = *rename.is_complete.get_or_init(|| self.is_complete_rename(&source, rename));
                let is_moved_file = || {
                    self.has_counterpart(path, &next_path, rename.number)
                        && self.find_content_id(&next_path, rename.number) != Some(Content::Directory.compute_id())
                };
                (is_complete || is_moved_file()).then_some((next_path, rename))
            })
        };
        path.list_ancestors().filter_map(find_rename).min_by_key(|(_, rename)| rename.number)
    }

    /// Returns true if the record `number` has removed `path`, and written the same contents to `next_path`.
    fn has_counterpart(&self, path: &VaultPath, next_path: &VaultPath, number: u64) -> bool {
        self.find_removed_content_id(path, number).is_some_and(|id| self.find_content_id(next_path, number) == Some(id))
    }

    /// Returns false if the record of `rename` has removed a file below `source` without writing it to the destination.
    ///
    /// Release 0.4 has recorded the rename of a directory if one of its files had moved. That applies only to such files.
    fn is_complete_rename(&self, source: &VaultPath, rename: &Rename) -> bool {
        self.walk_tree(source).all(|(path, _)| {
            let is_moved = |next_path| self.has_counterpart(path, &next_path, rename.number);
            self.find_removed_content_id(path, rename.number).is_none()
                || path.rebase(source, &rename.destination).is_ok_and(is_moved)
        })
    }

    /// Lists the sources and numbers of the renames that a compaction keeps, if it keeps the paths that are `is_kept`.
    ///
    /// Those are the renames between two such paths, and the ones that lead a restorable version to one of those.
    pub(super) fn list_kept_renames(&self, is_kept: impl Fn(&VaultPath) -> bool) -> Vec<(&VaultPath, &Rename)> {
        let mut used = BTreeSet::new();
        for (path, versions) in self.versions.iter().filter(|(path, _)| !self.renames.is_empty() && is_kept(path)) {
            let runs = versions.split(|version| version.state == VersionState::Removed);
            for version in runs.filter_map(|run| run.iter().find(|version| version.node().is_some())) {
                let renames = Vec::from_iter(self.list_steps(path, version.number).map(|(_, rename)| rename));
                let end = renames.iter().rposition(|rename| is_kept(&rename.destination)).map_or(0, |last| last + 1);
                used.extend(renames[..end].iter().map(|rename| (rename.number, &rename.destination)));
            }
        }
        let is_needed = |(source, rename): &(&VaultPath, &Rename)| {
            is_kept(source) && is_kept(&rename.destination) || used.contains(&(rename.number, &rename.destination))
        };
        self.list_renames().filter(is_needed).collect()
    }

    /// Returns `trees` and every tree from which a file may have moved into one of them.
    pub(super) fn list_source_trees(&self, mut trees: BTreeSet<VaultPath>) -> BTreeSet<VaultPath> {
        let mut renames = Vec::from_iter(self.list_renames());
        renames.sort_by_key(|(_, rename)| rename.number);
        for (source, Rename { destination, .. }) in renames.into_iter().rev() {
            if destination.list_ancestors().any(|path| trees.contains(&path)) {
                trees.insert(source.clone());
            }
            let inner_trees = trees.range(destination.get_descendant_range());
            let sources = Vec::from_iter(inner_trees.filter_map(|tree| tree.rebase(destination, source).ok()));
            trees.extend(sources);
        }
        trees
    }
}
