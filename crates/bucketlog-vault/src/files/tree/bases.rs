//! Corrects the synced tree where it lags behind the other two trees, or describes another log or disk. It performs no
//! I/O.

use std::collections::BTreeSet;

use super::Command;
use super::synced::{Base, Intent, SyncedTree};
use crate::files::catalog::{Catalog, VersionSummary};
use crate::files::commit::Change;
use crate::files::local::{LocalItem, LocalTree, is_within_resolution};
use crate::files::{Item, NodeSummary, SkipReason, VaultPath};

/// Ends the intents whose effect the remote or local tree shows. A removal that is not in the log keeps its
/// intent, because a request that timed out may still be saved.
pub(super) fn resolve_intents(remote: &Catalog, local: &LocalTree, synced: &mut SyncedTree) {
    let mut bases = Vec::new();
    for (path, state) in synced.walk_tree(&local.mapping.remote) {
        let Some(intent) = state.intent.as_deref() else { continue };
        let item = local.items.get(path);
        let base = match intent {
            Intent::Compare => continue,
            Intent::Upload { base, node } => {
                let is_upload =
                    |summary: &VersionSummary| summary.number >= base.version && summary.node == Some(*node);
                let summary = remote.list_summaries(path).into_iter().find(is_upload);
                summary
                    .map(|summary| Base { version: summary.number, content_version: summary.number, ..base.clone() })
                    .or(state.base.clone())
            }
            Intent::RemoveRemote { version } => {
                let summaries = remote.list_summaries(path);
                let Some(next) = summaries.iter().find(|summary| summary.number > *version) else { continue };
                next.node.and(state.base.clone())
            }
            _ if item.is_none() && !local.is_known_absent(path, false) => continue,
            Intent::Download { base, .. } if item.is_some_and(|item| has_content(item, base)) => Some(base.clone()),
            Intent::RemoveLocal { inode } if item.is_none_or(|item| item.fingerprint.inode != *inode) => None,
            Intent::SetLocalMode(base) if item.is_some_and(|item| item.node.mode == base.local_mode) => {
                Some(base.clone())
            }
            Intent::Download { .. } | Intent::RemoveLocal { .. } | Intent::SetLocalMode(_) => state.base.clone(),
        };
        bases.push((path.clone(), base));
    }
    bases.into_iter().for_each(|(path, base)| synced.set_base(&path, base));
}

/// Removes the versions that are not in the log from the bases, as after the import of an older archive. The contents
/// or modes of those versions then count as local changes.
pub(super) fn remove_unknown_bases(remote: &Catalog, root: &VaultPath, synced: &mut SyncedTree) {
    let is_unknown = |(path, base): &(&VaultPath, &Base)| match remote.get_current(path) {
        Some((current, node)) if current.number == base.version => node.content.compute_id() != base.content_id,
        _ => find_summary(remote, path, base).is_none(),
    };
    let unknown: Vec<_> =
        synced.walk_bases(root).filter(is_unknown).map(|(path, base)| (path.clone(), base.clone())).collect();
    for (path, base) in unknown {
        let base = Base { version: base.content_version, ..base };
        let to_base = |NodeSummary { mode, .. }| match mode == base.remote_mode {
            true => base.clone(),
            false => Base { remote_mode: mode, local_mode: mode, ..base.clone() },
        };
        synced.set_base(&path, find_summary(remote, &path, &base).and_then(|summary| summary.node).map(to_base));
    }
}

/// Returns the [`Base::content_version`] of `item`, as far as the history is loaded.
pub(super) fn find_content_version(remote: &Catalog, item: &Item) -> u64 {
    let content_id = Some(item.node.content.compute_id());
    let summaries =
        remote.list_summaries(&item.path).into_iter().rev().skip_while(|summary| summary.number > item.version);
    summaries
        .take_while(|summary| summary.node.map(|node| node.content_id) == content_id)
        .last()
        .map_or(item.version, |summary| summary.number)
}

pub(super) fn find_summary(remote: &Catalog, path: &VaultPath, base: &Base) -> Option<VersionSummary> {
    // One record can give a path two versions, of which devices see only the last.
    let summary = remote.list_summaries(path).into_iter().rfind(|summary| summary.number == base.version);
    summary.filter(|summary| summary.node.is_some_and(|node| node.content_id == base.content_id))
}

/// Handles the directories that are on another file system than their bases describe.
///
/// A former mount point that has none of its synced files is skipped. Any other counts as a copy, and is returned.
pub(super) fn check_mounts(
    remote: &Catalog,
    local: &mut LocalTree,
    synced: &mut SyncedTree,
    command: Command,
) -> BTreeSet<VaultPath> {
    let root = &local.mapping.remote;
    let former = synced.walk_tree(root).filter(|(_, state)| state.mount.is_some()).map(|(path, _)| path);
    let current = local.items.iter().filter(|(_, item)| item.mount.is_some()).map(|(path, _)| path);
    let has_changed = |path: &&VaultPath| match local.items.get(*path) {
        _ if *path == root => false,
        Some(item) => item.mount.as_deref() != synced.get_mount(path),
        None => local.is_known_absent(path, true),
    };
    let changed: BTreeSet<VaultPath> = former.chain(current).filter(has_changed).cloned().collect();
    let mut copies = BTreeSet::new();
    for directory in changed {
        let has_remote_child = remote.has_children(&directory);
        let is_synced_file = |(path, base)| {
            local.items.get(path).is_some_and(|item| !item.node.is_directory() && has_content(item, base))
        };
        let is_restore = matches!(command, Command::Get | Command::GetVersion);
        if is_restore {
            synced.clear_tree(&directory);
        }
        if is_restore
            || synced.get_mount(&directory).is_none()
            || synced.walk_bases(&directory).any(is_synced_file)
            || !has_remote_child && local.items.range(directory.get_descendant_range()).next().is_some()
        {
            synced.set_mount(&directory, local.items.get(&directory).and_then(|item| item.mount.clone()));
            copies.insert(directory);
        } else if has_remote_child {
            local.skip_path(directory, SkipReason::Unmounted);
        } else {
            local.ignore_path(directory);
        }
    }
    copies
}

/// Returns the paths that an earlier pass could not compare with the history, and that are readable now. Marks the
/// paths below those and below `copies` that this pass cannot compare.
pub(super) fn update_uncompared_paths(
    local: &LocalTree,
    synced: &mut SyncedTree,
    copies: &BTreeSet<VaultPath>,
) -> BTreeSet<VaultPath> {
    let states =
        synced.walk_tree(&local.mapping.remote).filter(|(_, state)| state.intent.as_deref() == Some(&Intent::Compare));
    let is_known = |path: &VaultPath| local.items.contains_key(path) || local.is_known_absent(path, false);
    let paths: BTreeSet<VaultPath> = states.map(|(path, _)| path.clone()).filter(is_known).collect();
    paths.iter().for_each(|path| synced.set_intent(path, None));
    for path in local.list_unknown_paths() {
        if path.list_ancestors().any(|root| copies.contains(&root) || paths.contains(&root)) {
            synced.clear_tree(path);
            synced.set_intent(path, Some(Intent::Compare));
        }
    }
    paths
}

/// Takes from `other`, the synced tree of a directory that this one may be a copy of, the bases of the equal items
/// at and below `root`.
pub(super) fn inherit_bases(
    remote: &Catalog,
    local: &LocalTree,
    synced: &mut SyncedTree,
    other: &SyncedTree,
    root: &VaultPath,
) {
    for (path, state) in other.walk_tree(root) {
        let Some(item) = local.items.get(path) else { continue };
        // With current contents, the base only shows that the mode is unchanged.
        let is_outdated = remote.get_current(path).is_none_or(|(_, node)| node.content != item.node.content);
        let downloaded =
            if let Some(Intent::Download { base, .. }) = state.intent.as_deref() { Some(base) } else { None };
        let is_equal = |base: &&Base| has_content(item, base) && (is_outdated || base.local_mode == item.node.mode);
        let Some(inherited) = downloaded.into_iter().chain(&state.base).find(is_equal) else { continue };
        // An import may have dropped the base's own version.
        let to_base = |summary: VersionSummary| {
            let node = summary.node.filter(|node| node.content_id == inherited.content_id)?;
            let base =
                Base { content_version: inherited.content_version, ..Base::for_copy(summary.number, node, item) };
            (summary.number >= inherited.content_version).then_some(base)
        };
        if let Some(base) = remote.list_summaries(path).into_iter().rev().find_map(to_base) {
            synced.set_base(path, Some(base));
        }
    }
}

/// Gives a base to each local item that equals a version which the synced tree cannot know, as with a profile from a
/// backup. Such an item is no edit.
///
/// The bases below `copies` are those of other directories. A missing or different item there is no change of its
/// base, and may equal any version.
pub(super) fn infer_bases(
    remote: &Catalog,
    local: &LocalTree,
    synced: &mut SyncedTree,
    command: Command,
    copies: &BTreeSet<VaultPath>,
) {
    let mut bases = Vec::new();
    for (path, base) in copies.iter().flat_map(|root| synced.walk_bases(root)) {
        let to_base =
            |item: &LocalItem| Base { local_mode: item.node.mode, remote_mode: item.node.mode, ..base.clone() };
        bases.push((path.clone(), local.items.get(path).filter(|item| has_content(item, base)).map(to_base)));
    }
    let mut inferred_parents = BTreeSet::new();
    for (path, item) in local.items.iter().rev() {
        let current = remote.get_current(path);
        if current.is_some_and(|(_, node)| node.content == item.node.content) {
            continue;
        }
        let first_unsynced_version = match synced.get_base(path) {
            Some(base) if has_content(item, base) => continue,
            // An earlier version is the user's choice, as when a conflict copy is renamed over its original.
            Some(base) => base.version.saturating_add(1).max(synced.first_unsynced_version()),
            None if *path == local.mapping.remote => continue,
            None => synced.first_unsynced_version(),
        };
        let is_in_copy = !copies.is_empty() && path.list_ancestors().any(|path| copies.contains(&path));
        // Equal contents alone must not remove a new file, such as an empty one, or keep `put` from storing it.
        let needs_time = (current.is_none() && !item.node.is_directory() || command == Command::Put)
            && !inferred_parents.contains(path);
        let to_base = |summary: VersionSummary| {
            let is_unsynced = summary.number >= first_unsynced_version;
            let node = summary.node.filter(|_| is_unsynced || is_in_copy)?;
            let is_equal = node.content_id == item.node.content.compute_id()
                && (!needs_time || is_within_resolution(node.modified, item.node.modified));
            let is_inferred = first_unsynced_version == 0 || !is_unsynced;
            is_equal.then(|| Base { is_inferred, ..Base::for_copy(summary.number, node, item) })
        };
        let base = remote.list_summaries(path).into_iter().rev().find_map(to_base);
        inferred_parents.extend(base.as_ref().and_then(|_| path.parent()));
        if base.is_some() || is_in_copy {
            bases.push((path.clone(), base));
        }
    }
    bases.into_iter().for_each(|(path, base)| synced.set_base(&path, base));
}

/// Returns the number of the first version after `base` that has other contents or is a removal.
pub(super) fn find_remote_edit(remote: &Catalog, path: &VaultPath, base: &Base) -> Option<u64> {
    let is_edit = |summary: &VersionSummary| {
        summary.number > base.version && summary.node.is_none_or(|node| node.content_id != base.content_id)
    };
    remote.list_summaries(path).into_iter().find(is_edit).map(|summary| summary.number)
}

/// Returns the removal of the unchanged conflict copy to which a concurrent edit has moved `base`, if there is one.
pub(super) fn find_copy_removal(remote: &Catalog, path: &VaultPath, base: &Base) -> Option<Change> {
    let version = find_remote_edit(remote, path, base)?;
    let path = path.to_conflict_path(&version.to_string());
    let (current, node) = remote.get_current(&path)?;
    (current.number == version && node.content.compute_id() == base.content_id)
        .then_some(Change::Remove { path, base: version })
}

fn has_content(item: &LocalItem, base: &Base) -> bool {
    item.node.content.compute_id() == base.content_id
}
