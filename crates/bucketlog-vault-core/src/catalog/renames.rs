//! Which earlier paths belong to a file's history.
//!
//! A rename is a removal and a write in one record, so it meets concurrent changes by their rules. [`Operation::Rename`]
//! only records that the two belong together. Versions stay under the path that they had.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Catalog, Item, Version, VersionState};
use crate::VaultPath;
use crate::error::{Result, VaultError};
use crate::record::Operation;

/// The versions at and below a source path that precede `number` continue at `destination`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Rename {
    pub number: u64,
    pub destination: VaultPath,
    /// Deletion follows only such a rename. Otherwise any writer could attach a file to one that the owner deletes.
    pub is_privileged: bool,
}

/// A path and the index of one of its versions.
type VersionKey<'a> = (&'a VaultPath, usize);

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

    /// Returns the latest path of the file that has the version `number` of `path`. It needs the history.
    pub fn follow_renames(&self, path: &VaultPath, mut number: u64, needs_privilege: bool) -> VaultPath {
        let mut path = path.clone();
        while let Some((next_path, rename)) = self.find_next_rename(&path, number)
            && (rename.is_privileged || !needs_privilege)
        {
            (path, number) = (next_path, rename.number);
        }
        path
    }

    /// Lists the versions of the tree `root`, and those that its files had under earlier paths. It needs the history.
    pub fn list_history(&self, root: &VaultPath) -> Vec<(&VaultPath, &Version)> {
        let moved = self.group_versions(root, false).into_values().flatten().filter(|(path, _)| !path.is_within(root));
        let moved = moved.map(|(path, index)| (path, &self.get_versions(path)[index]));
        let own = self.walk_tree(root).flat_map(|(path, versions)| versions.iter().map(move |version| (path, version)));
        let mut history = Vec::from_iter(moved.chain(own));
        history.sort_by_key(|(_, version)| version.number);
        history
    }

    /// Like [`Self::list_tree`]. If `root` got its name after `version`, it lists that state under the new name.
    pub fn list_renamed_tree(&self, root: &VaultPath, version: u64) -> Result<Vec<Item>> {
        let (mut path, mut end) = (root.clone(), u64::MAX);
        loop {
            match self.list_tree(&path, Some(version)) {
                Err(VaultError::NotFound { .. }) => {}
                result if path == *root => return result,
                result => {
                    let rebase_item = |item: Item| Ok(Item { path: item.path.rebase(&path, root)?, ..item });
                    return result?.into_iter().map(rebase_item).collect();
                }
            }
            let latest = self
                .list_renames()
                .filter(|(_, rename)| rename.number > version && rename.number < end)
                .filter(|(_, rename)| path.is_within(&rename.destination))
                .max_by_key(|(_, rename)| (rename.number, &rename.destination));
            let (source, rename) = latest.ok_or_else(|| VaultError::NotFound { path: root.clone() })?;
            (path, end) = (path.rebase(&rename.destination, source)?, rename.number);
        }
    }

    /// Returns the operations that discard all but `keep_count` old versions of each file in the tree `root`, under
    /// whichever path, and none of a file that has left the tree. With `is_removed`, they follow the tree's removal.
    pub fn list_discards(&self, root: &VaultPath, log_size: u64, keep_count: u32, is_removed: bool) -> Vec<Operation> {
        let is_related = |path: &VaultPath| path.is_within(root) || root.is_within(path);
        if !self.list_renames().any(|(source, rename)| is_related(source) || is_related(&rename.destination)) {
            return vec![Operation::DiscardVersions { path: root.clone(), log_size, keep_count }];
        }
        // These two follow `discard_versions`. A current version outside the tree counts, because it may become old.
        let is_discardable = |(path, index): &VersionKey<'_>, keep_count: u32| {
            let (versions, is_inside) = (self.get_versions(path), path.is_within(root));
            let is_absent = !is_inside || is_removed || self.get_current(path).is_none();
            (is_absent || index + 1 < versions.len())
                && versions[*index].node().is_some_and(|node| is_absent && keep_count == 0 || !node.chunks().is_empty())
        };
        let simulate_discard = |tree: &VaultPath, log_size: u64, keep_count: u32| {
            Vec::from_iter(self.walk_tree(tree).flat_map(|(path, versions)| {
                let keys = (0..versions.len()).rev().map(move |index| (path, index));
                let keys = keys.filter(move |key| versions[key.1].number < log_size && is_discardable(key, keep_count));
                keys.skip(keep_count as usize)
            }))
        };
        let select_old = |keys: Vec<_>| {
            keys.into_iter().rev().filter(|key| is_discardable(key, keep_count)).skip(keep_count as usize)
        };
        let selected: BTreeSet<_> = self.group_versions(root, true).into_values().flat_map(select_old).collect();
        let get_number = |(path, index): &VersionKey<'_>| self.get_versions(path)[*index].number;
        let stays_with_path = |(path, index): &VersionKey<'_>| {
            let has_no_chunks = self.get_versions(path)[*index].node().is_some_and(|node| node.chunks().is_empty());
            has_no_chunks && !path.is_within(root) && self.get_current(path).is_some()
        };
        // One operation covers a whole tree where it can, so that the record fits in a full bucket.
        let (mut remaining, mut operations) = (selected.clone(), Vec::new());
        for tree in BTreeSet::from_iter(selected.iter().flat_map(|(path, _)| path.list_ancestors())) {
            let descendants = tree.get_descendant_range();
            let own_range = (&tree, 0)..=(&tree, usize::MAX);
            let pending = remaining.range(own_range.clone());
            let pending = pending.chain(remaining.range((&descendants.start, 0)..(&descendants.end, 0)));
            let Some(last_number) = pending.map(get_number).max() else { continue };
            for (log_size, keep_count) in [(log_size, keep_count), (last_number.saturating_add(1), 0)] {
                let mut keys = simulate_discard(&tree, log_size, keep_count);
                let is_safe = keys.iter().all(|key| selected.contains(key));
                keys.retain(|key| remaining.contains(key) && !stays_with_path(key));
                if is_safe && !keys.is_empty() {
                    keys.iter().for_each(|key| _ = remaining.remove(key));
                    operations.push(Operation::DiscardVersions { path: tree.clone(), log_size, keep_count });
                }
            }
            let numbers = remaining.range(own_range).map(get_number);
            operations.extend(numbers.map(|number| Operation::DiscardVersion { path: tree.clone(), number }));
        }
        operations
    }

    /// Lists the earlier paths of `path` whose versions a deletion of `path` discards.
    pub fn list_former_paths(&self, path: &VaultPath) -> BTreeSet<VaultPath> {
        let keys = self.group_versions(path, true).remove(path).unwrap_or_default();
        keys.into_iter().map(|(former, _)| former).filter(|former| *former != path).cloned().collect()
    }

    /// Returns the first rename after `number` of `path` or an ancestor, and the path that results.
    pub(super) fn find_next_rename(&self, path: &VaultPath, number: u64) -> Option<(VaultPath, &Rename)> {
        let find_rename = |source: VaultPath| {
            let renames = self.renames.get(&source)?;
            Some((source, renames.get(renames.partition_point(|rename| rename.number <= number))?))
        };
        let (source, rename) = path.list_ancestors().filter_map(find_rename).min_by_key(|(_, rename)| rename.number)?;
        Some((path.rebase(&source, &rename.destination).ok()?, rename))
    }

    /// Returns the versions of each file whose latest path is in the tree `root`, oldest first, without the removals.
    fn group_versions(&self, root: &VaultPath, needs_privilege: bool) -> BTreeMap<VaultPath, Vec<VersionKey<'_>>> {
        let mut groups = BTreeMap::<_, Vec<VersionKey<'_>>>::new();
        let trees = self.list_source_trees(root);
        let is_outermost = |tree: &&VaultPath| !tree.list_ancestors().skip(1).any(|parent| trees.contains(&parent));
        for (path, versions) in trees.iter().filter(is_outermost).flat_map(|tree| self.walk_tree(tree)) {
            let mut start = 0;
            // A rename removes the path, so the versions between two removals have the same future.
            for run in versions.split_inclusive(|version| version.state == VersionState::Removed) {
                let latest_path = self.follow_renames(path, run[0].number, needs_privilege);
                if latest_path.is_within(root) {
                    let indexes = (start..start + run.len()).filter(|i| versions[*i].state != VersionState::Removed);
                    groups.entry(latest_path).or_default().extend(indexes.map(|index| (path, index)));
                }
                start += run.len();
            }
        }
        groups.values_mut().for_each(|keys| keys.sort_by_key(|(path, index)| self.get_versions(path)[*index].number));
        groups
    }

    /// Returns `root` and every tree from which a file may have moved into it.
    fn list_source_trees(&self, root: &VaultPath) -> BTreeSet<VaultPath> {
        let (mut trees, mut renames) = (BTreeSet::from([root.clone()]), Vec::from_iter(self.list_renames()));
        renames.sort_by_key(|(_, rename)| rename.number);
        for (source, Rename { destination, .. }) in renames.into_iter().rev() {
            if destination.list_ancestors().any(|path| trees.contains(&path)) {
                trees.insert(source.clone());
            } else {
                let inner_trees = trees.range(destination.get_descendant_range());
                let sources = Vec::from_iter(inner_trees.filter_map(|tree| tree.rebase(destination, source).ok()));
                trees.extend(sources);
            }
        }
        trees
    }
}
