//! The put state loses bases to `rm` and to other sources. Its next `put` stores those items again, unless
//! their paths have later contents. A directory that takes its bases from there finds the lost ones in the history. It performs no I/O.

use std::collections::BTreeSet;

use bucketlog_files::VaultPath;
use bucketlog_vault_core::catalog::Catalog;

use super::bases::{find_content_version, has_content, has_time};
use super::synced::{Base, Intent, SyncedTree, Update};
use crate::local::LocalTree;

impl SyncedTree {
    /// Applies to `root` and all paths below it.
    pub fn mark_lost_bases(&mut self, root: &VaultPath) {
        self.remove_nested_marks(root, |_| true);
        self.set_mark(root, true);
    }

    /// Replaces the marks at and below `root` with those of `other`.
    pub fn copy_marks(&mut self, other: &Self, root: &VaultPath) {
        self.remove_nested_marks(root, |_| true);
        for path in [root].into_iter().chain(other.list_nested_marks(root)) {
            self.set_mark(path, other.has_lost_base(path));
        }
    }

    /// Ends the marks of the paths that `local` shows.
    pub fn end_marks(&mut self, local: &LocalTree) {
        let unknown_paths: BTreeSet<_> = local.list_unknown_paths().collect();
        let marked_paths: Vec<_> = unknown_paths.iter().filter(|path| self.has_lost_base(path)).collect();
        let root = &local.mapping.remote;
        self.remove_nested_marks(root, |path| !path.list_ancestors().any(|path| unknown_paths.contains(&path)));
        self.set_mark(root, false);
        marked_paths.into_iter().for_each(|path| self.set_mark(path, true));
    }

    fn has_lost_base(&self, path: &VaultPath) -> bool {
        let marks = self.lost_base_marks();
        !marks.is_empty() && path.list_ancestors().find_map(|root| marks.get(&root)) == Some(&true)
    }

    fn set_mark(&mut self, path: &VaultPath, is_lost: bool) {
        let mark = (path.parent().is_some_and(|parent| self.has_lost_base(&parent)) != is_lost).then_some(is_lost);
        if self.lost_base_marks().get(path).copied() != mark {
            self.add_update(Update::LostBases(path.clone(), mark));
        }
    }

    fn list_nested_marks(&self, root: &VaultPath) -> impl Iterator<Item = &VaultPath> + use<'_> {
        self.lost_base_marks().range(root.get_descendant_range()).map(|(path, _)| path)
    }

    fn remove_nested_marks(&mut self, root: &VaultPath, is_selected: impl Fn(&&VaultPath) -> bool) {
        let paths: Vec<_> = self.list_nested_marks(root).filter(is_selected).cloned().collect();
        paths.into_iter().for_each(|path| self.add_update(Update::LostBases(path, None)));
    }
}

/// Gives each marked item the last version with its contents and time as its base.
///
/// Equal contents suffice for the version of the last pass, and for a later one that is removed. Such an item may have
/// been touched or just been added, so no removal applies to it. The put state recovers only the bases of the files whose
/// path has other contents again, which `put` must not replace.
pub(super) fn recover_lost_bases(remote: &Catalog, local: &LocalTree, synced: &mut SyncedTree, is_put_state: bool) {
    for (path, item) in &local.items {
        let is_replaced = || {
            !item.node.is_directory()
                && remote.get_current(path).is_some_and(|(_, node)| node.content != item.node.content)
        };
        if !synced.has_lost_base(path) || synced.get_intent(path).is_some() || is_put_state && !is_replaced() {
            continue;
        }
        let mut summaries = remote.list_summaries(path);
        // After `rm`, the bucket no longer has the contents that `put` would skip.
        summaries.retain(|summary| !is_put_state || summary.is_restorable || summary.node.is_none());
        let versions = summaries.iter().rev().filter_map(|summary| Some((summary.number, summary.node?)));
        let first_unsynced_version = synced.get_first_unsynced_version(path);
        let synced_version = versions.clone().map(|(number, _)| number).find(|number| *number < first_unsynced_version);
        let removal_version = summaries.iter().rfind(|summary| summary.node.is_none()).map(|summary| summary.number);
        let mut equal_versions = versions.filter(|(_, node)| node.content_id == item.node.content.compute_id());
        let exact_version = equal_versions.clone().find(|(_, node)| has_time(item, node.modified));
        if let Some((version, node)) = exact_version.or_else(|| {
            equal_versions.find(|(number, _)| {
                Some(*number) == synced_version || (synced_version..removal_version).contains(&Some(*number))
            })
        }) && synced.get_base(path).is_none_or(|stored| stored.version < version && !has_content(item, stored))
        {
            let content_version = find_content_version(remote, synced, path, version);
            synced.set_base(path, Some(Base { content_version, ..Base::for_copy(version, node, item) }));
            synced.set_intent(path, exact_version.is_none().then_some(Intent::ConfirmRemoval));
        }
    }
}
