//! Corrects the synced tree where it lags behind the other two trees, or describes another log or disk. It performs no
//! I/O.

use std::collections::BTreeSet;

use super::Command;
use super::synced::{Base, Intent, SyncedTree};
use crate::files::catalog::{Catalog, VersionSummary};
use crate::files::local::{LocalItem, LocalTree};
use crate::files::{Content, SkipReason, VaultPath};

/// Ends the intents whose effect the remote or local tree shows. A remote change that is not in the log keeps its
/// intent, because a request that timed out may still be saved.
pub(super) fn resolve_intents(remote: &Catalog, local: &LocalTree, synced: &mut SyncedTree) {
    let mut bases = Vec::new();
    for (path, state) in synced.walk_tree(&local.mapping.remote) {
        let Some(intent) = state.intent.as_deref() else { continue };
        let item = local.items.get(path);
        let base = match intent {
            Intent::Upload(base) => {
                let is_upload = |summary: &VersionSummary| {
                    let node = summary.node.map(|node| (node.content_id, node.modified));
                    summary.number >= base.version && node == Some((base.content_id, base.local_modified))
                };
                let Some(summary) = remote.list_summaries(path).into_iter().find(is_upload) else { continue };
                Some(Base { version: summary.number, ..base.clone() })
            }
            Intent::RemoveRemote { version } => {
                let summaries = remote.list_summaries(path);
                let Some(next) = summaries.iter().find(|summary| summary.number > *version) else { continue };
                next.node.and(state.base.clone())
            }
            _ if item.is_none() && !local.is_known_absent(path, false) => continue,
            Intent::Download { base, .. } if item.is_some_and(|item| has_content(item, base)) => Some(base.clone()),
            Intent::RemoveLocal { inode } if item.is_none_or(|item| item.fingerprint.inode != *inode) => None,
            Intent::Download { .. } | Intent::RemoveLocal { .. } => state.base.clone(),
        };
        bases.push((path.clone(), base));
    }
    bases.into_iter().for_each(|(path, base)| synced.set_base(&path, base));
}

/// Removes the bases that are not in the log, as after the import of an older archive. Their files count as edits.
pub(super) fn remove_unknown_bases(remote: &Catalog, root: &VaultPath, synced: &mut SyncedTree) {
    let is_unknown = |(path, base): &(&VaultPath, &Base)| match remote.get_current(path) {
        Some((current, node)) if current.number == base.version => node.content.compute_id() != base.content_id,
        _ => find_summary(remote, path, base).is_none(),
    };
    let paths: Vec<VaultPath> = synced.walk_bases(root).filter(is_unknown).map(|(path, _)| path.clone()).collect();
    paths.iter().for_each(|path| synced.set_base(path, None));
}

pub(super) fn find_summary(remote: &Catalog, path: &VaultPath, base: &Base) -> Option<VersionSummary> {
    let is_base = |summary: &VersionSummary| {
        summary.number == base.version && summary.node.is_some_and(|node| node.content_id == base.content_id)
    };
    remote.list_summaries(path).into_iter().rfind(is_base)
}

/// Handles the directories that are on another file system than their bases describe.
///
/// One that has none of its synced files is skipped. Any other is a copy, in which a missing or different file is no
/// change of its base: those bases are removed. Returns the copies.
pub(super) fn check_mounts(
    remote: &Catalog,
    local: &mut LocalTree,
    synced: &mut SyncedTree,
    command: Command,
) -> BTreeSet<VaultPath> {
    let has_changed = |(path, base): &(&VaultPath, &Base)| match local.items.get(*path) {
        _ if **path == local.mapping.remote => false,
        // The sources that share the put state may each have their own mounts.
        Some(item) => {
            item.mount != base.mount && (command == Command::Sync || item.mount.is_none() || base.mount.is_none())
        }
        None => base.mount.is_some() && local.is_known_absent(path, true),
    };
    let directory_id = Content::Directory.compute_id();
    let directories = synced.walk_bases(&local.mapping.remote).filter(|(_, base)| base.content_id == directory_id);
    let changed: Vec<VaultPath> = directories.filter(has_changed).map(|(path, _)| path.clone()).collect();
    let mut copies = BTreeSet::new();
    for directory in changed.into_iter().filter(|directory| remote.has_children(directory)) {
        let (mut has_synced_file, mut different_paths) = (false, Vec::new());
        for (path, base) in synced.walk_bases(&directory) {
            match local.items.get(path).filter(|item| has_content(item, base)) {
                Some(item) => has_synced_file |= !item.node.is_directory(),
                None => different_paths.push(path.clone()),
            }
        }
        if has_synced_file || different_paths.is_empty() {
            different_paths.iter().for_each(|path| synced.set_base(path, None));
            copies.insert(directory);
        } else {
            local.skip_path(directory, SkipReason::Unmounted);
        }
    }
    copies
}

/// Gives a base to each local item that equals a version which the synced tree cannot know, as in a copied directory
/// or with a profile from a backup. Such an item is no edit. Below `copies`, every version counts as unknown.
pub(super) fn infer_bases(
    remote: &Catalog,
    local: &LocalTree,
    synced: &mut SyncedTree,
    command: Command,
    copies: &BTreeSet<VaultPath>,
) {
    let (mut bases, mut inferred_parents) = (Vec::new(), BTreeSet::new());
    for (path, item) in local.items.iter().rev() {
        let current = remote.get_current(path);
        if current.is_some_and(|(_, node)| node.content == item.node.content) {
            continue;
        }
        let first_version = match synced.get_base(path) {
            Some(base) if has_content(item, base) => continue,
            Some(base) => base.version.saturating_add(1),
            None if *path == local.mapping.remote => continue,
            None if !copies.is_empty() && path.list_ancestors().any(|path| copies.contains(&path)) => 0,
            None => synced.first_unsynced_version(),
        };
        // Equal contents alone must not remove a new file, such as an empty one, or keep `put` from storing it.
        let needs_time = (current.is_none() || command == Command::Put) && !inferred_parents.contains(path);
        let to_base = |summary: VersionSummary| {
            let node = summary.node.filter(|_| summary.number >= first_version)?;
            let is_copy = node.content_id == item.node.content.compute_id()
                && (!needs_time || node.modified.is_within_resolution(item.node.modified));
            is_copy.then(|| Base { is_inferred: true, ..Base::new(summary.number, node, item) })
        };
        if let Some(base) = remote.list_summaries(path).into_iter().rev().find_map(to_base) {
            inferred_parents.extend(path.parent());
            bases.push((path, base));
        }
    }
    bases.into_iter().for_each(|(path, base)| synced.set_base(path, Some(base)));
}

fn has_content(item: &LocalItem, base: &Base) -> bool {
    item.node.content.compute_id() == base.content_id
}
