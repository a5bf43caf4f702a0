//! Applies the corrections of `bases`, `copies`, `disks` and `lost` to the synced tree, in their order.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::path::PathBuf;

use bucketlog_files::internal::{IoContext, Result};
use bucketlog_files::{Content, FileError, VaultPath};
use bucketlog_vault_core::catalog::Catalog;
use itertools::iproduct;

use super::Command;
use super::bases::{apply_other_log_bases, infer_bases, remove_unknown_bases, resolve_unconfirmed_bases};
use super::copies::{check_mounts, inherit_bases, mark_missing_paths, resolve_missing_paths, update_uncompared_paths};
use super::disks::{find_older_images, has_files, is_replaced_directory, may_be_other_disk, precedes_base};
use super::lost::recover_lost_bases;
use super::pass::Trees;
use super::store::{StateStore, get_state_name};
use super::synced::{Base, Intent, SyncedTree};
use crate::SkipReason;
use crate::local::{DirectoryId, PathMapping, read_clock};
use crate::vault::Shared;

impl Trees {
    pub fn correct_bases(&mut self, shared: &Shared) -> Result<()> {
        self.flush_changes_before_save();
        let replica = shared.state.read();
        let (remote, root) = (&replica.catalog, self.local.mapping.remote.clone());
        self.state.tree.has_history = replica.has_history;
        if self.command != Command::GetVersion && !self.local.is_complete() {
            self.skip_attached_paths(remote);
        }
        let mut unsynced_roots = self.state.tree.list_unsynced_roots(&root);
        unsynced_roots.retain(|root| !self.state.new_directories.contains(root));
        // This comes first, because another disk shows nothing about the intents below it.
        let mut copies = self.find_copies(remote)?;
        self.mark_new_directories(remote, &copies);
        self.remove_ignored_bases();
        self.remove_departed_bases(&shared.tree_states);
        self.remove_interrupted_relocation(shared)?;
        let keeps_restores = self.has_restore_target(&shared.tree_states);
        self.resolve_intents(remote);
        let is_put_state = self.state.is_put_state();
        apply_other_log_bases(remote, &self.local, &mut self.state.tree);
        self.resolve_unknown_bases(remote);
        let (local, synced) = (&self.local, &mut self.state.tree);
        resolve_unconfirmed_bases(remote, local, synced, !is_put_state);
        let has_remote_tree = root.is_root() || remote.get_current(&root).is_some() || local.is_complete();
        let is_foreign_tree =
            shared.get_share_id().is_some() && synced.get_base(&root).is_some_and(|base| base.origin.is_some());
        let is_first_pass = synced.get_first_unsynced_version(&root) == 0;
        // A subtree that was a target before is no copy.
        let (mut compared_roots, mut compared_tree) = (Vec::new(), SyncedTree::default());
        if is_first_pass && matches!(self.command, Command::Sync | Command::Get) && copies.is_empty() {
            compared_roots = synced.list_roots_above(&root, 0);
            compared_roots.iter().for_each(|root| compared_tree.copy_tree(synced, root));
        }
        let restore_compared_roots =
            |synced: &mut SyncedTree| compared_roots.iter().for_each(|root| synced.copy_tree(&compared_tree, root));
        let compare_copies = |synced: &mut SyncedTree, copies: &BTreeSet<VaultPath>| {
            infer_bases(remote, local, synced, self.command, copies, keeps_restores);
            if !copies.is_empty() && local.items.len() > 1 {
                let others = shared.tree_states.load_synchronized_trees(&self.state.root.mapping.remote);
                for ((other, _), copy) in iproduct!(others.iter().filter(|other| other.1), copies) {
                    inherit_bases(remote, local, synced, other, copy);
                }
                for copy in copies {
                    let others = others.iter().map(|other| &other.0);
                    mark_missing_paths(remote, local, synced, others, copy, read_clock());
                }
            }
        };
        match self.command {
            Command::Put | Command::Sync if has_remote_tree => {
                copies.extend((is_first_pass && self.command == Command::Sync).then_some(root));
                copies.append(&mut update_uncompared_paths(local, synced, &copies));
                compare_copies(synced, &copies);
                restore_compared_roots(synced);
                // A `get` may have left a part of those uncompared.
                let nested_copies = update_uncompared_paths(local, synced, &BTreeSet::new());
                if !nested_copies.is_empty() {
                    compare_copies(synced, &nested_copies);
                }
                let copies = copies.into_iter().chain(nested_copies);
                unsynced_roots.extend(copies.filter(|root| !self.state.new_directories.contains(root)));
                resolve_missing_paths(remote, local, synced, self.command);
            }
            // `skip_foreign_changes` needs the bases.
            Command::Put if is_foreign_tree => {}
            Command::Put => synced.clear_tree(&root),
            // The directory may be an outdated copy, whose other paths the next `sync` must not store as new.
            Command::Get if is_first_pass => {
                update_uncompared_paths(local, synced, &[root].into());
                restore_compared_roots(synced);
            }
            _ => {}
        }
        // A first `sync` to a tree that does not exist stores everything.
        if self.command != Command::GetVersion && (has_remote_tree || synced.get_base(&local.mapping.remote).is_some())
        {
            recover_lost_bases(remote, local, synced, is_put_state);
        }
        if matches!(self.command, Command::Put | Command::Sync) {
            synced.end_marks(local);
        }
        if shared.get_share_id().is_some() && !local.is_complete() {
            // The user has named the destination of a `put` that starts in the folder.
            let is_nested = shared.scope.removal_filter.as_ref().is_some_and(|filter| filter.lock().is_required);
            if self.command != Command::Put || is_nested {
                self.mark_possible_copies(remote, shared, &unsynced_roots);
            } else {
                self.unmark_possible_copies();
            }
            self.skip_foreign_changes(remote);
        } else if self.command == Command::Sync && !local.is_complete() {
            self.skip_left_folders(remote, shared);
        }
        // The vault's root has no versions, and its base only records the change time.
        let (root, synced) = (VaultPath::default(), &mut self.state.tree);
        if let Some(item) =
            self.local.items.get(&root).filter(|_| self.command == Command::Sync && replica.log_size > 0)
            && synced.get_base(&root).is_none_or(|base| base.origin.is_none())
        {
            synced.set_base(&root, Some(Base::new(0, item.node.to_summary(), item)));
        }
        Ok(())
    }

    /// Runs [`remove_unknown_bases`]. `sync` and `put` fail each item that may be either deleted or the only copy, unless it
    /// is the one that `put` names.
    fn resolve_unknown_bases(&mut self, remote: &Catalog) {
        let (local, synced, root) = (&self.local, &mut self.state.tree, &self.local.mapping.remote);
        let paths = remove_unknown_bases(remote, local, synced, self.accepted_loss_size);
        if self.command == Command::Put && paths.contains(root) {
            remove_unknown_bases(remote, local, synced, 0);
        } else if matches!(self.command, Command::Put | Command::Sync) {
            let message = "the bucket has lost this version's metadata, so it may have been deleted; store it again with \
                `bucketlog put` of this path, or remove it here";
            for path in paths {
                if self.local.items.contains_key(&path) {
                    self.fail_path(&path, FileError::InvalidInput(message.into()));
                }
            }
        }
    }

    /// Removes the bases of each absent directory that the profile synchronizes at another local path. It was not deleted.
    fn remove_departed_bases(&mut self, store: &StateStore) {
        let (local, synced, directory_id) = (&self.local, &mut self.state.tree, Content::Directory.compute_id());
        let prefixes = LazyCell::new(|| store.list_name_prefixes());
        let has_departed = |path: &VaultPath| {
            let is_same_directory = |(directory, is_outdated): (PathBuf, bool)| {
                let id = DirectoryId::read(&directory).ok().filter(|id| id.is_unique() && !is_outdated);
                let mapping = PathMapping { local: directory, remote: path.clone() };
                id.is_some_and(|id| is_replaced_directory(&mapping, synced, id) == Some(false))
            };
            !local.items.contains_key(path)
                && local.is_known_absent(path, true)
                && prefixes.contains(&get_state_name(path, None))
                && store.list_synchronized_directories(Some(path)).into_iter().any(is_same_directory)
        };
        let directories = synced.walk_bases(&local.mapping.remote).filter(|(_, base)| base.content_id == directory_id);
        let paths = Vec::from_iter(directories.map(|(path, _)| path.clone()).filter(has_departed));
        paths.iter().for_each(|path| synced.clear_tree(path));
    }

    /// Returns true if `get --version` has restored files into a directory that is or replaces a synchronized one. In any
    /// other directory, the first `sync` takes them for an outdated copy.
    fn has_restore_target(&self, store: &StateStore) -> bool {
        let (synced, root) = (&self.state.tree, &self.state.root.mapping);
        let mut intents = synced.walk_tree(&self.local.mapping.remote).filter_map(|(_, state)| state.intent.as_deref());
        let is_replaced = |(directory, is_outdated): (PathBuf, bool)| {
            is_outdated
                && std::iter::successors(Some(root.clone()), PathMapping::parent).any(|root| root.local == directory)
        };
        intents.any(|intent| matches!(intent, Intent::RestoredVersion(_)))
            && (synced.get_first_unsynced_version(&root.remote) > 0
                || store.list_synchronized_directories(None).into_iter().any(is_replaced))
    }

    /// Returns the directories whose bases describe another directory. One for which that cannot be decided fails.
    fn find_copies(&mut self, remote: &Catalog) -> Result<BTreeSet<VaultPath>> {
        let is_put_state = self.state.is_put_state();
        let (local, synced, state_root) = (&mut self.local, &mut self.state.tree, &self.state.root);
        let (root, is_restore) =
            (local.mapping.remote.clone(), matches!(self.command, Command::Get | Command::GetVersion));
        let mut copies = check_mounts(remote, local, synced, self.command);
        let images = find_older_images(remote, local, synced, &state_root.mapping);
        let is_image = images.contains(&root);
        for image in images {
            if is_restore {
                synced.clear_tree(&image);
                synced.lower_first_unsynced_version(&image, 0);
            }
            copies.insert(image);
        }
        if is_restore {
            // The restore sets the change times by which the rest of an image would be detected.
            let parents: Vec<_> =
                root.list_ancestors().skip(1).filter(|path| *path >= state_root.mapping.remote).collect();
            if is_image || parents.iter().any(|path| precedes_base(synced, &state_root.mapping, path)) {
                parents.iter().for_each(|path| synced.set_intent(path, Some(Intent::Compare)));
            }
            let has_id = state_root.directory_id.is_unique();
            if !has_id && !has_files(&state_root.directory) {
                synced.clear_tree(&state_root.mapping.remote);
            }
            // A path that the user wants back is no removal, even if its download fails.
            if self.command == Command::Get
                || (!has_id || root != state_root.mapping.remote)
                    && local.items.contains_key(&root)
                    && may_be_other_disk(remote, local, synced, &root)
            {
                let is_missing =
                    |path: &&VaultPath| !local.items.contains_key(path) && local.is_known_absent(path, false);
                let missing: Vec<_> =
                    synced.walk_bases(&root).map(|(path, _)| path).filter(is_missing).cloned().collect();
                missing.iter().for_each(|path| synced.set_base(path, None));
            }
        }
        if is_restore || !local.items.get(&root).is_some_and(|item| item.node.is_directory()) {
            return Ok(copies);
        }
        let mounts = local.items.range(root.get_descendant_range()).filter(|(path, item)| {
            item.mount.as_ref().is_some_and(|id| !id.is_unique())
                && !copies.contains(path)
                && may_be_other_disk(remote, local, synced, path)
        });
        for path in mounts.map(|(path, _)| path.clone()).collect::<Vec<_>>() {
            local.skip_path(path, SkipReason::Unmounted);
        }
        let id = DirectoryId::read(&local.mapping.local).with_path(&local.mapping.local)?;
        // The put state accepts a rebuilt directory, and only needs an inode number to tell it from another disk.
        let mut is_identified = id.is_unique() || is_put_state && id.inode.is_some();
        // The state's key does not identify a subdirectory.
        if self.command == Command::Sync && root != state_root.mapping.remote && is_identified {
            match is_replaced_directory(&local.mapping, synced, id) {
                Some(is_replaced) => copies.extend(is_replaced.then(|| root.clone())),
                None => is_identified = false,
            }
        }
        if !is_identified && may_be_other_disk(remote, local, synced, &root) {
            let message = "it lacks most of its synchronized files, and may be on another disk; mount the right one, \
                restore the files with `bucketlog get`, or remove them with `bucketlog rm --keep-history`";
            return Err(std::io::Error::other(message)).with_path(&local.mapping.local);
        }
        Ok(copies)
    }
}
