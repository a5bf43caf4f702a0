//! Keeps a pass out of the shared folders in its tree, and keeps other buckets' files out of a shared folder.
//!
//! A *foreign* base has a [`Base::origin`]: its item belongs to another bucket, or to a directory that had the folder's
//! path. It performs no I/O.

use bucketlog_files::{Attachment, FileError, VaultPath};
use bucketlog_vault_core::catalog::Catalog;

use super::Command;
use super::bases::has_content;
use super::pass::Trees;
use super::synced::Base;
use crate::SkipReason;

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
