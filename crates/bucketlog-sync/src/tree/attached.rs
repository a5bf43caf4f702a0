//! Keeps a pass out of the shared folders in its tree, and takes over the bases of a tree that has changed its bucket.
//!
//! A local path has its base in the state of one bucket. When its folder is shared or detached, the first pass in the new
//! bucket moves the base there. So an edit or a removal that was made offline is still one, and an outdated file is none.

use std::collections::BTreeMap;

use bucketlog_files::internal::Result;
use bucketlog_files::{Attachment, VaultPath};
use bucketlog_vault_core::catalog::Catalog;

use super::Command;
use super::bases::has_content;
use super::pass::Trees;
use super::state::SyncState;
use super::store::{PUT_STATE_NAME, StateFile, StateStore};
use super::synced::Base;
use crate::SkipReason;
use crate::local::PathMapping;
use crate::removal_hooks::Hooks;
use crate::vault::Shared;

/// Another bucket that has held a tree of this one.
#[derive(Clone)]
pub(crate) struct EarlierLocation {
    pub store: StateStore,
    /// The tree's path in that bucket.
    pub other_root: VaultPath,
    /// Its path in this one.
    pub own_root: VaultPath,
}

/// The bases that a pass takes over.
#[derive(Default)]
pub(super) struct MovedBases {
    bases: BTreeMap<VaultPath, Base>,
    /// The store, the name and the subtree of each state that they are from.
    sources: Vec<(StateStore, String, VaultPath)>,
}

impl MovedBases {
    pub fn contains(&self, path: &VaultPath) -> bool {
        self.bases.contains_key(path)
    }
}

impl Base {
    /// Returns true if the base is from another bucket, and precedes all versions of this one.
    pub fn is_moved(&self) -> bool {
        (self.version, self.content_version) == (0, u64::MAX)
    }
}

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

    pub fn load_moved_bases(&mut self, shared: &Shared) -> Result<()> {
        let (mapping, replica) = (&self.local.mapping, shared.state.read());
        let mut locations = Hooks::from_vault(&shared.files).earlier_locations.clone();
        // The vault's state may be large, so a shared folder reads it only until it has its own.
        locations.retain(|_| self.state.tree.get_first_unsynced_version(&mapping.remote) == 0);
        let former = replica.catalog.attachments.list_former().rev();
        locations.extend(former.filter(|former| !replica.catalog.is_attached(&former.path)).map(|former| {
            EarlierLocation {
                store: shared.tree_states.for_share(
                    shared.log.get_network_id(),
                    Some(former.share.access.bucket()),
                    &former.share,
                ),
                other_root: VaultPath::default(),
                own_root: former.path.clone(),
            }
        }));
        for EarlierLocation { store, other_root, own_root } in
            locations.into_iter().filter(|_| self.command != Command::GetVersion)
        {
            let root = if mapping.remote.is_within(&own_root) { &mapping.remote } else { &own_root };
            if !root.is_within(&mapping.remote) {
                continue;
            }
            let remote = root.strip_prefix(&own_root).add_prefix(&other_root);
            let other = PathMapping { local: mapping.to_local(root), remote };
            let Some((name, is_same_source)) = SyncState::find_name(&store, &other, self.command)? else { continue };
            let (tree, earlier_count) = (store.read_tree(&name)?, self.moved.bases.len());
            for (path, base) in tree.walk_bases(&other.remote) {
                let path = path.strip_prefix(&other_root).add_prefix(&own_root);
                if !path.is_root() && (is_same_source || self.local.items.contains_key(&path)) {
                    self.moved.bases.entry(path).or_insert_with(|| base.clone());
                }
            }
            if self.moved.bases.len() > earlier_count {
                self.moved.sources.push((store, name, other.remote));
            }
        }
        Ok(())
    }

    /// Runs after all other corrections, which know nothing about the other bucket.
    pub fn apply_moved_bases(&mut self, remote: &Catalog) {
        let (bases, local, synced) = (std::mem::take(&mut self.moved.bases), &self.local, &mut self.state.tree);
        let is_synced_file = |(path, base)| {
            local.items.get(path).is_some_and(|item| !item.node.is_directory() && has_content(item, base))
        };
        // A directory without any of its files may be on another disk, or new, so it removes nothing.
        let has_synced_file = bases.iter().any(is_synced_file);
        for (path, base) in bases {
            let item = local.items.get(&path);
            let has_own_base = item
                .zip(synced.get_base(&path))
                .is_some_and(|(item, own)| has_content(item, own) && !has_content(item, &base));
            if has_own_base || item.is_none() && !has_synced_file {
                continue;
            }
            let mut summaries = remote.list_summaries(&path).into_iter();
            let stored = summaries.find(|summary| summary.node.is_some_and(|node| node.content_id == base.content_id));
            let (version, content_version) = stored.map_or((0, u64::MAX), |summary| (summary.number, summary.number));
            synced.set_base(&path, Some(Base { version, content_version, is_unconfirmed: false, ..base }));
        }
    }

    /// Removes the moved bases from their states, after this one is saved. It waits for no other pass.
    pub fn remove_moved_bases(&mut self) -> Result<()> {
        for (store, name, root) in std::mem::take(&mut self.moved.sources) {
            let (mut file, mut tree) = match name.as_str() {
                PUT_STATE_NAME => StateFile::load_put_state(&store)?,
                _ if store.try_lock(&name).is_none() => continue,
                _ => StateFile::load(&store, &name)?,
            };
            tree.clear_tree(&root);
            tree.lower_first_unsynced_version(&root, 0);
            file.save(&mut tree)?;
        }
        Ok(())
    }
}
