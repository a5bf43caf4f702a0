//! Keeps a pass out of the shared folders in its tree, and keeps other buckets' files out of a shared folder.
//!
//! A *foreign* base has a [`Base::origin`]: its item belongs to another bucket, or to a directory that had the folder's
//! path. It performs no I/O.

use std::collections::BTreeSet;

use bucketlog_files::{Attachment, FileError, VaultPath};
use bucketlog_vault_core::catalog::Catalog;
use itertools::iproduct;

use super::Command;
use super::bases::has_content;
use super::pass::Trees;
use super::synced::{Base, Intent};
use crate::SkipReason;
use crate::vault::Shared;

/// Lists the shared folders that the pass of `command` leaves out. A `version` may precede some of them.
pub(super) fn list_attached_paths(remote: &Catalog, root: &VaultPath, version: Option<u64>) -> Vec<VaultPath> {
    let attachments = remote.attachments.list_within(root).chain(remote.attachments.find_enclosing(root));
    let get_first_version = |item: &Attachment| match root.is_within(&item.path) {
        true => Some(remote.attachments.get_version_offset(item, true)),
        false => item.number,
    };
    let attachments = attachments.filter(|item| version.is_none() || get_first_version(item) <= version);
    attachments.map(|item| item.path.clone()).collect()
}

/// Returns true if the record `number` has attached a shared folder, which then holds the paths that it removed.
pub(super) fn is_attachment_record(remote: &Catalog, number: u64) -> bool {
    let mut attachments = remote.attachments.list_shares().chain(remote.attachments.list_former());
    attachments.any(|attachment| attachment.number == Some(number))
}

/// Lists the other folders that have had the path of the shared folder of `shared`, or a path above or below it.
pub(super) fn list_former_folders(shared: &Shared) -> Vec<Attachment> {
    let Some(Attachment { share, path, .. }) = &shared.scope.attachment else { return Vec::new() };
    let vault = shared.get_root_vault();
    let attachments = &vault.0.state.read().catalog.attachments;
    let overlapping =
        attachments.list_former().filter(|other| other.path.is_within(path) || path.is_within(&other.path));
    overlapping.filter(|other| other.share.get_id() != share.get_id()).cloned().collect()
}

/// Returns true if a pass has compared the vault's `path` up to `first_unsynced_version`, and no bucket had it then. A local
/// directory there is from after that pass. It needs the history.
pub(super) fn was_absent(remote: &Catalog, path: &VaultPath, first_unsynced_version: u64) -> bool {
    let last_synced = remote.list_summaries(path).into_iter().rfind(|summary| summary.number < first_unsynced_version);
    first_unsynced_version > 0
        && last_synced.is_none_or(|summary| summary.node.is_none())
        && remote.attachments.list_former().all(|former| former.path == *path || !path.is_within(&former.path))
}

impl Trees {
    /// Leaves out the folders that have been shared since the scan. Their files would otherwise count as removed.
    pub fn skip_attached_paths(&mut self, remote: &Catalog) {
        let root = self.local.mapping.remote.clone();
        for path in list_attached_paths(remote, &root, None) {
            let path = if root.is_within(&path) { root.clone() } else { path };
            if self.local.items.contains_key(&path) || self.local.is_known_absent(&path, true) {
                self.needs_next_pass = true;
                self.local.skip_path(path.clone(), SkipReason::SharedFolder(path));
            }
        }
    }

    /// In the vault, fails the tree of each folder that a revocation has left before its local changes were stored. They
    /// are meant for its members, and a private copy would take the path from a repeated `accept`.
    pub fn skip_left_folders(&mut self, remote: &Catalog, shared: &Shared) {
        let pass_root = self.local.mapping.remote.clone();
        for Attachment { share, path, .. } in remote.attachments.list_former() {
            let (id, root) = (share.get_id(), Ord::max(&pass_root, path));
            let is_left = !shared.files.is_own_share(share) && remote.attachments.get_share(&id).is_none();
            if !is_left
                || !root.is_within(&pass_root)
                || !root.is_within(path)
                || !remote.is_placeholder(path)
                || remote.has_children(path)
            {
                continue;
            }
            let synced = &self.state.tree;
            let is_of_folder = |base: &Base| base.origin.as_ref().is_some_and(|origin| origin.share == Some(id));
            let mut items = self.local.items.range(root.get_descendant_range());
            if synced.walk_bases(root).any(|(_, base)| is_of_folder(base))
                && items.any(|(path, item)| synced.get_base(path).is_none_or(|base| !has_content(item, base)))
            {
                let message = "it has changes for a shared folder that a revocation has left; run `bucketlog accept` again, or \
                    keep them private by moving them elsewhere or with `bucketlog put FILE PATH`";
                self.fail_path(root, FileError::InvalidInput(message.into()));
            }
        }
    }

    /// In the vault, gives [`Intent::NewDirectory`] to the directories of shared folders, except those below `copies`.
    pub fn mark_new_directories(&mut self, remote: &Catalog, copies: &BTreeSet<VaultPath>) {
        for Attachment { path, .. } in remote.attachments.list_within(&self.local.mapping.remote) {
            let synced = &mut self.state.tree;
            let is_copy =
                |path: VaultPath| copies.contains(&path) || synced.get_intent(&path) == Some(&Intent::Compare);
            if matches!(self.local.get_skip_reason(path), Some(SkipReason::SharedFolder(_)))
                && synced.has_history
                && synced.walk_tree(path).next().is_none()
                && !path.list_ancestors().any(is_copy)
                && was_absent(remote, path, synced.get_first_unsynced_version(path))
            {
                synced.set_intent(path, Some(Intent::NewDirectory));
            }
        }
    }

    /// In a shared folder, gives a foreign base to each unknown item of the new or copied trees `roots` that may be an old
    /// copy of another folder that has had its path: that folder has had one of the tree's paths, or cannot be read.
    pub fn mark_possible_copies(&mut self, remote: &Catalog, shared: &Shared, roots: &[VaultPath]) {
        let Some(attachment) = shared.scope.attachment.as_ref().filter(|_| !roots.is_empty()) else { return };
        for (former, root) in iproduct!(list_former_folders(shared), roots) {
            let items = Vec::from_iter(self.local.items.iter().filter_map(|(path, item)| {
                let outer_path = path.add_prefix(&attachment.path);
                let is_covered = !path.is_root() && path.is_within(root) && outer_path.is_within(&former.path);
                is_covered.then(|| (path, item, outer_path.strip_prefix(&former.path)))
            }));
            let is_unrelated = self.former_folders.get(&former.share.get_id()).is_some_and(|vault| {
                let catalog = &vault.0.state.read().catalog;
                items.iter().all(|(.., former_path)| catalog.list_summaries(former_path).is_empty())
            });
            for (path, item, _) in items.into_iter().filter(|_| !is_unrelated) {
                if self.state.tree.get_base(path).is_none()
                    && remote.get_current(path).is_none_or(|(_, node)| node.content != item.node.content)
                {
                    self.state.tree.set_base(path, Some(Base::for_possible_copy()));
                }
            }
        }
    }

    /// Reverses [`Self::mark_possible_copies`] for the tree of the pass.
    pub fn unmark_possible_copies(&mut self) {
        let (synced, root) = (&mut self.state.tree, &self.local.mapping.remote);
        let is_marked = |(_, base): &(&VaultPath, &Base)| **base == Base::for_possible_copy();
        let paths = Vec::from_iter(synced.walk_bases(root).filter(is_marked).map(|(path, _)| path.clone()));
        paths.iter().for_each(|path| synced.set_base(path, None));
    }

    /// In a shared folder, fails each edit and addition at or below a foreign base, and cancels each removal there.
    pub fn skip_foreign_changes(&mut self, remote: &Catalog) {
        let (local, synced, root) = (&self.local, &mut self.state.tree, self.local.mapping.remote.clone());
        let is_foreign = |path: &VaultPath| synced.get_base(path).is_some_and(|base| base.origin.is_some());
        let has_foreign_ancestor = |path: &VaultPath| path.list_ancestors().any(|path| is_foreign(&path));
        if !has_foreign_ancestor(&root) && synced.walk_bases(&root).all(|(_, base)| base.origin.is_none()) {
            return;
        }
        // The user has named the file and its destination.
        if self.command == Command::Put && local.items.get(&root).is_some_and(|item| !item.node.is_directory()) {
            if is_foreign(&root) {
                synced.set_base(&root, None);
            }
            return;
        }
        let changed_items = local.items.iter().filter(|(path, item)| {
            !path.is_root()
                && synced.get_base(path).is_none_or(|base| !has_content(item, base))
                && remote.get_current(path).is_none_or(|(_, node)| node.content != item.node.content)
        });
        let changed_paths = Vec::from_iter(changed_items.map(|(path, _)| path.clone()).filter(has_foreign_ancestor));
        // Such a path stays foreign after its ancestor has got a base in this folder.
        let unmarked_paths =
            changed_paths.iter().chain(local.list_unknown_paths().filter(|path| has_foreign_ancestor(path)));
        let unmarked_paths = Vec::from_iter(unmarked_paths.filter(|path| !is_foreign(path)).cloned());
        let is_absent = |path: &VaultPath| !local.items.contains_key(path) && local.is_known_absent(path, false);
        let absent_paths = synced.walk_bases(&root).map(|(path, _)| path.clone()).filter(is_absent);
        let absent_paths = Vec::from_iter(absent_paths.filter(has_foreign_ancestor));
        absent_paths.iter().for_each(|path| synced.set_base(path, None));
        unmarked_paths.iter().for_each(|path| synced.set_base(path, Some(Base::for_foreign_addition())));
        // A download makes the directory this folder's.
        if root.is_root()
            && self.command != Command::Put
            && synced.get_base(&root).is_some_and(|base| base.origin.is_some())
        {
            synced.set_base(&root, None);
        }
        for path in changed_paths {
            if self.local.items.contains_key(&path) {
                let message = "it was changed outside this shared folder, in a directory or file that had the same \
                    path; move it elsewhere, or give a file to the folder's members with `bucketlog put FILE PATH`";
                self.fail_path(&path, FileError::InvalidInput(message.into()));
            }
        }
    }
}
