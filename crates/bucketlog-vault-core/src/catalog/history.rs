//! Which versions belong to which file. Listing, restoring and discarding versions all use this one assignment.
//!
//! A version belongs to the path that its file has now. It follows the renames in its bucket until its directory is shared,
//! and then the renames in the shared folder and the folder itself.

use std::collections::{BTreeMap, BTreeSet};

use bucketlog_proof::BucketId;

use super::attachments::ShareOrigin;
use super::{Catalog, ContentId, Item, Share, Version, VersionState};
use crate::VaultPath;
use crate::error::{Result, VaultError};
use crate::record::Operation;

/// The versions of a [`Catalog`] with the history, grouped by file.
pub struct History<'a, 'b> {
    catalog: &'a Catalog,
    shares: Vec<OwnShare<'a, 'b>>,
}

/// What has happened in a shared folder to the files that have earlier versions in the vault. Its paths are inner ones.
#[derive(Clone, Debug, Default)]
pub struct ShareChanges {
    /// The latest path of each renamed file, after all renames and after the privileged ones.
    paths: BTreeMap<VaultPath, [VaultPath; 2]>,
    /// The number of old versions with contents that the folder has of each file, by its latest path.
    old_counts: BTreeMap<VaultPath, usize>,
    /// The contents of the oldest version that the folder stores of each file, by its latest path.
    first_contents: BTreeMap<VaultPath, ContentId>,
}

/// A shared folder that was created from a directory of the vault, and is attached at `path`.
struct OwnShare<'a, 'b> {
    origin: ShareOrigin<'a>,
    path: &'a VaultPath,
    changes: Option<&'b ShareChanges>,
}

/// A path and the index of one of its versions.
type VersionKey<'a> = (&'a VaultPath, usize);

impl Catalog {
    /// The vault's owner has the shares that are `is_own`. A file counts as not renamed in one that `changes` lacks.
    pub fn get_history<'b>(
        &self,
        is_own: impl Fn(&Share) -> bool,
        changes: &'b BTreeMap<BucketId, ShareChanges>,
    ) -> History<'_, 'b> {
        let shares = self.list_share_origins(is_own).into_iter().filter_map(|origin| {
            let attachment =
                self.attachments.get_share(&origin.id).filter(|item| item.number == Some(origin.number))?;
            Some(OwnShare { changes: changes.get(&origin.id), path: &attachment.path, origin })
        });
        History { catalog: self, shares: shares.collect() }
    }

    /// In the catalog of a shared folder, follows the result of [`History::list_shared_paths`]. It needs the history.
    pub fn list_share_changes(&self, shared_paths: BTreeSet<VaultPath>) -> ShareChanges {
        let mut changes = ShareChanges::default();
        for path in shared_paths {
            let paths = [false, true].map(|needs_privilege| self.follow_renames(&path, 0, needs_privilege));
            changes.old_counts.insert(paths[1].clone(), 0);
            if paths.iter().any(|latest| *latest != path) {
                changes.paths.insert(path, paths);
            }
        }
        let is_old = |(path, index): &&VersionKey<'_>| {
            let versions = self.get_versions(path);
            index + 1 < versions.len() && versions[*index].node().is_some_and(|node| !node.chunks().is_empty())
        };
        for (path, keys) in self.get_history(|_| false, &BTreeMap::new()).group_versions(&VaultPath::default(), true) {
            let Some(count) = changes.old_counts.get_mut(&path) else { continue };
            *count = keys.iter().filter(is_old).count();
            changes.first_contents.extend(keys.iter().find_map(|key| self.get_content_id(key)).map(|id| (path, id)));
        }
        changes
    }

    fn get_content_id(&self, (path, index): &VersionKey<'_>) -> Option<ContentId> {
        self.get_versions(path)[*index].node().map(|node| node.content.compute_id())
    }
}

impl<'a> History<'a, '_> {
    /// Returns the latest path of the file that has the version `number` of `path`.
    pub fn follow_file(&self, path: &VaultPath, number: u64, needs_privilege: bool) -> VaultPath {
        let (mut paths, share) = self.list_vault_paths(path, number, needs_privilege);
        let path = paths.pop().expect("the list starts with the path");
        let Some(share) = share else { return path };
        let inner_path = path.strip_prefix(share.origin.path);
        let renamed = share.changes.and_then(|changes| changes.paths.get(&inner_path));
        renamed.map_or(&inner_path, |paths| &paths[usize::from(needs_privilege)]).add_prefix(share.path)
    }

    /// Lists the versions of the tree `root`, and those that its files had under earlier paths.
    pub fn list_versions(&self, root: &VaultPath) -> Vec<(&'a VaultPath, &'a Version)> {
        let moved = self.group_versions(root, false).into_values().flatten().filter(|(path, _)| !path.is_within(root));
        let moved = moved.map(|(path, index)| (path, &self.catalog.get_versions(path)[index]));
        let own = self.catalog.walk_tree(root);
        let own = own.flat_map(|(path, versions)| versions.iter().map(move |version| (path, version)));
        let mut history = Vec::from_iter(moved.chain(own));
        history.sort_by_key(|(_, version)| version.number);
        history
    }

    /// Lists the latest path of each file in the tree `root` that has a restorable version, except the directories.
    pub fn list_files(&self, root: &VaultPath) -> Vec<VaultPath> {
        let is_file = |(path, index): &VersionKey<'_>| {
            self.catalog.get_versions(path)[*index].node().is_some_and(|node| !node.is_directory())
        };
        let groups = self.group_versions(root, false).into_iter();
        groups.filter(|(_, keys)| keys.iter().any(is_file)).map(|(path, _)| path).collect()
    }

    /// Lists the inner paths with which the vault's versions have entered the shared folder `id`.
    pub fn list_shared_paths(&self, id: &BucketId) -> BTreeSet<VaultPath> {
        let origins = self.shares.iter().filter(|share| share.origin.id == *id).map(|share| share.origin.path.clone());
        let mut shared_paths = BTreeSet::new();
        for (path, run) in self.list_runs(origins.collect()) {
            let number = self.catalog.get_versions(path)[run.start].number;
            if let (paths, Some(share)) = self.list_vault_paths(path, number, false)
                && share.origin.id == *id
            {
                shared_paths.extend(paths.last().map(|path| path.strip_prefix(share.origin.path)));
            }
        }
        shared_paths
    }

    /// Lists the tree `root` as of the record `version`, under its present name.
    ///
    /// If that record has changed the file that is now `root`, the result is that file. Otherwise it is what had the path
    /// `root` then, or else what got it later.
    pub fn list_tree(&self, root: &VaultPath, version: u64) -> Result<Vec<Item>> {
        let catalog = self.catalog;
        let find_version = |versions: &'a [Version]| {
            versions.iter().rfind(|item| item.number <= version).filter(|item| item.state != VersionState::Removed)
        };
        let rank_candidate = |path: VaultPath| {
            let number = find_version(catalog.get_versions(&path))?.number;
            // The files of a shared folder were in its own bucket.
            let mut former = catalog.attachments.list_former();
            if path != *root && former.any(|former| former.path == path && former.number <= Some(version)) {
                return None;
            }
            let is_same_file = self.follow_file(&path, version, false) == *root;
            let mut versions = catalog.walk_tree(&path).filter_map(|(_, versions)| find_version(versions));
            let is_own_version = is_same_file && versions.any(|item| item.number == version);
            (is_same_file || self.list_vault_paths(&path, version, false).0.contains(root))
                .then(|| (is_own_version, path == *root, is_same_file, number, path))
        };
        let candidates =
            if root.is_root() { BTreeSet::new() } else { catalog.list_source_trees(self.list_roots(root)) };
        let path = candidates.into_iter().filter_map(rank_candidate).max().map_or(root.clone(), |(.., path)| path);
        match catalog.list_tree(&path, Some(version)) {
            result if path == *root => result,
            Err(VaultError::ContentDeleted { path: deleted, version }) => {
                Err(VaultError::ContentDeleted { path: deleted.rebase(&path, root)?, version })
            }
            result => {
                result?.into_iter().map(|item| Ok(Item { path: item.path.rebase(&path, root)?, ..item })).collect()
            }
        }
    }

    /// Returns the operations that discard all but `keep_count` old versions of each file in the tree `root`, under
    /// whichever path, and none of a file that has left the tree. With `is_removed`, they follow the tree's removal.
    pub fn list_discards(&self, root: &VaultPath, log_size: u64, keep_count: u32, is_removed: bool) -> Vec<Operation> {
        let is_related = |path: &VaultPath| path.is_within(root) || root.is_within(path);
        let catalog = self.catalog;
        if !catalog.list_renames().any(|(source, rename)| is_related(source) || is_related(&rename.destination))
            && !self.shares.iter().any(|share| is_related(share.origin.path) || is_related(share.path))
        {
            return vec![Operation::DiscardVersions { path: root.clone(), log_size, keep_count }];
        }
        // These two follow `discard_versions`. A current version outside the tree counts, because it may become old.
        let is_discardable = |(path, index): &VersionKey<'_>, keep_count: u32| {
            let (versions, is_inside) = (catalog.get_versions(path), path.is_within(root));
            let is_absent = !is_inside || is_removed || catalog.get_current(path).is_none();
            (is_absent || index + 1 < versions.len())
                && versions[*index].node().is_some_and(|node| is_absent && keep_count == 0 || !node.chunks().is_empty())
        };
        let simulate_discard = |tree: &VaultPath, log_size: u64, keep_count: u32| {
            Vec::from_iter(catalog.walk_tree(tree).flat_map(|(path, versions)| {
                let keys = (0..versions.len()).rev().map(move |index| (path, index));
                let keys = keys.filter(move |key| versions[key.1].number < log_size && is_discardable(key, keep_count));
                keys.skip(keep_count as usize)
            }))
        };
        let select_old = |(path, keys): (VaultPath, Vec<_>)| {
            let keys = Vec::from_iter(keys.into_iter().rev().filter(|key| is_discardable(key, keep_count)));
            let kept_count = self.count_kept_versions(&path, &keys, keep_count);
            keys.into_iter().skip(kept_count)
        };
        let selected: BTreeSet<_> = self.group_versions(root, true).into_iter().flat_map(select_old).collect();
        let get_number = |(path, index): &VersionKey<'_>| catalog.get_versions(path)[*index].number;
        let stays_with_path = |(path, index): &VersionKey<'_>| {
            let has_no_chunks = catalog.get_versions(path)[*index].node().is_some_and(|node| node.chunks().is_empty());
            has_no_chunks && !path.is_within(root) && catalog.get_current(path).is_some()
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

    /// Lists the paths outside the tree `root` whose versions a deletion of that tree discards.
    pub fn list_former_tree_paths(&self, root: &VaultPath) -> BTreeSet<VaultPath> {
        let keys = self.group_versions(root, true).into_values().flatten();
        keys.map(|(former, _)| former).filter(|former| !former.is_within(root)).cloned().collect()
    }

    /// Lists the earlier paths of `path` whose versions a deletion of `path` discards.
    pub fn list_former_paths(&self, path: &VaultPath) -> BTreeSet<VaultPath> {
        let keys = self.group_versions(path, true).remove(path).unwrap_or_default();
        keys.into_iter().map(|(former, _)| former).filter(|former| *former != path).cloned().collect()
    }

    /// Lists `path` and the later paths in this bucket of the file that has its version `number`. Also returns the shared
    /// folder that the file has entered from the last one.
    fn list_vault_paths(
        &self,
        path: &VaultPath,
        mut number: u64,
        needs_privilege: bool,
    ) -> (Vec<VaultPath>, Option<&OwnShare<'a, '_>>) {
        let (mut paths, mut steps) = (vec![path.clone()], self.catalog.list_steps(path, number));
        loop {
            let (path, step) = (&paths[paths.len() - 1], steps.next());
            let end = step.as_ref().map_or(u64::MAX, |(_, rename)| rename.number);
            // The shares are in the order of their numbers.
            let mut shares =
                self.shares.iter().filter(|share| number < share.origin.number && share.origin.number < end);
            match (shares.find(|share| path.is_within(share.origin.path)), step) {
                (None, Some((path, rename))) if rename.is_privileged || !needs_privilege => paths.push(path),
                (share, _) => return (paths, share),
            }
            number = end;
        }
    }

    /// Returns how many of the vault's versions `keys` of the file `path`, newest first, stay besides the old versions in
    /// its shared folder. The version that `share` has copied and its copy count as one.
    fn count_kept_versions(&self, path: &VaultPath, keys: &[VersionKey<'_>], keep_count: u32) -> usize {
        let share = self.shares.iter().find(|share| path.is_within(share.path));
        let Some((changes, path)) = share.and_then(|share| Some((share.changes?, path.strip_prefix(share.path))))
        else {
            return keep_count as usize;
        };
        let count = (keep_count as usize).saturating_sub(changes.old_counts.get(&path).copied().unwrap_or(0));
        let has_original =
            |id: &ContentId| keys.iter().take(count).any(|key| self.catalog.get_content_id(key) == Some(*id));
        count.saturating_add(changes.first_contents.get(&path).is_some_and(has_original).into())
    }

    /// Returns `root`, and the paths from which files have entered its shared folders.
    fn list_roots(&self, root: &VaultPath) -> BTreeSet<VaultPath> {
        let mut roots = BTreeSet::from([root.clone()]);
        for OwnShare { origin, path, changes } in &self.shares {
            if path.is_within(root) {
                roots.insert(origin.path.clone());
            } else if root.is_within(path) {
                let inner_root = root.strip_prefix(path);
                let renamed = changes.iter().flat_map(|changes| &changes.paths);
                let sources = renamed.filter(|(_, paths)| paths.iter().any(|path| path.is_within(&inner_root)));
                let sources = sources.map(|(source, _)| source).chain([&inner_root]);
                roots.extend(sources.map(|source| source.add_prefix(origin.path)));
            }
        }
        roots
    }

    /// Lists the indexes between two removals of each path from which a file may have moved into one of `roots`.
    ///
    /// A rename removes the path, so those versions have the same future.
    fn list_runs(&self, roots: BTreeSet<VaultPath>) -> Vec<(&'a VaultPath, std::ops::Range<usize>)> {
        let (trees, mut runs) = (self.catalog.list_source_trees(roots), Vec::new());
        let is_outermost = |tree: &&VaultPath| !tree.list_ancestors().skip(1).any(|parent| trees.contains(&parent));
        for (path, versions) in trees.iter().filter(is_outermost).flat_map(|tree| self.catalog.walk_tree(tree)) {
            let mut start = 0;
            for run in versions.split(|version| version.state == VersionState::Removed) {
                runs.extend((!run.is_empty()).then_some((path, start..start + run.len())));
                start += run.len() + 1;
            }
        }
        runs
    }

    /// Returns the versions of each file whose latest path is in the tree `root`, oldest first, without the removals.
    fn group_versions(&self, root: &VaultPath, needs_privilege: bool) -> BTreeMap<VaultPath, Vec<VersionKey<'a>>> {
        let get_number = |(path, index): &VersionKey<'_>| self.catalog.get_versions(path)[*index].number;
        let mut groups = BTreeMap::<_, Vec<VersionKey<'_>>>::new();
        for (path, run) in self.list_runs(self.list_roots(root)) {
            let latest_path = self.follow_file(path, get_number(&(path, run.start)), needs_privilege);
            if latest_path.is_within(root) {
                groups.entry(latest_path).or_default().extend(run.map(|index| (path, index)));
            }
        }
        groups.values_mut().for_each(|keys| keys.sort_by_key(get_number));
        groups
    }
}
