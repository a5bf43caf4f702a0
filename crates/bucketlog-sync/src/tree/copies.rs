//! Corrects the synced tree of a directory that is a copy, or is on another file system than before. It performs no I/O.

use std::collections::{BTreeMap, BTreeSet};

use bucketlog_files::{Timestamp, VaultPath};
use bucketlog_vault_core::catalog::{Catalog, ContentId, VersionSummary};
use itertools::Itertools;

use super::Command;
use super::bases::{find_content_version, find_upload, has_content};
use super::synced::{Base, Intent, PathState, SyncedTree, Update};
use crate::SkipReason;
use crate::local::{LocalTree, is_same_time};

/// Handles the directories that are on another file system than their bases describe.
///
/// A disk that returns gets its own bases back. A former mount point that has none of its synced files is skipped. Any
/// other directory counts as a copy, and is returned.
pub(super) fn check_mounts(
    remote: &Catalog,
    local: &mut LocalTree,
    synced: &mut SyncedTree,
    command: Command,
) -> BTreeSet<VaultPath> {
    for (path, id) in local.items.iter().filter_map(|(path, item)| Some((path, item.mount.as_ref()?))) {
        if synced.get_mount(path).is_some_and(|stored| stored.matches(id)) {
            synced.set_mount(path, id.clone());
        }
    }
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
        let key = (directory.clone(), local.items.get(&directory).and_then(|item| item.mount.clone()));
        if key.1.as_ref().is_some_and(|id| id.is_unique()) && synced.has_unmounted_states(&key) {
            synced.switch_mount(key);
        } else if is_restore
            || synced.get_mount(&directory).is_none()
            || synced.walk_bases(&directory).any(is_synced_file)
            || !has_remote_child && local.items.range(directory.get_descendant_range()).next().is_some()
        {
            synced.switch_mount(key);
            if is_restore {
                synced.clear_tree(&directory);
            }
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
    for (path, state) in other.walk_all_mounts(root) {
        let Some(item) = local.items.get(path) else { continue };
        // With current contents, the base only shows that the mode is unchanged.
        let is_outdated = remote.get_current(path).is_none_or(|(_, node)| node.content != item.node.content);
        let is_equal = |base: &&Base| has_content(item, base) && (is_outdated || base.local_mode == item.node.mode);
        let Some(inherited) = list_possible_bases(remote, path, state).into_iter().find(is_equal) else { continue };
        // The intent of a change of attributes does not name the version that wrote the contents.
        let earlier_base = state.base.as_ref().filter(|base| base.content_id == inherited.content_id);
        let content_version = earlier_base.unwrap_or(inherited).content_version;
        // An import may have dropped the base's own version.
        let to_base = |summary: VersionSummary| {
            let node = summary.node.filter(|node| node.content_id == inherited.content_id)?;
            let version = Some(summary.number).filter(|version| *version >= content_version)?;
            let content_version = find_content_version(remote, synced, path, version);
            Some(Base { content_version, ..Base::for_copy(version, node, item) })
        };
        let inferred = synced.get_base(path).map(|base| Base { is_inferred: false, ..base.clone() });
        if let Some(base) = remote.list_summaries(path).into_iter().rev().find_map(to_base).or(inferred) {
            synced.set_base(path, Some(base));
        }
    }
}

/// Marks the paths that the copy `root` may have lost since it was one of `others`, and the items to which the user may
/// have renamed them.
///
/// Nothing on the disk tells a deleted file from one that was not copied, so such a path stays as it is on both sides
/// until the user runs `get` or `rm`.
pub(super) fn mark_missing_paths<'a>(
    remote: &Catalog,
    local: &LocalTree,
    synced: &mut SyncedTree,
    others: impl Iterator<Item = &'a SyncedTree>,
    root: &'a VaultPath,
    now: Timestamp,
) {
    let (mut equal_paths, mut different_bases, mut latest_time) = (BTreeSet::new(), Vec::new(), None);
    for other in others {
        let states = other.walk_all_mounts(root).filter(|(path, _)| *path != root);
        let (equal, different): (Vec<_>, Vec<_>) = states
            .flat_map(|(path, state)| {
                list_possible_bases(remote, path, state).into_iter().map(move |base| (path, base))
            })
            .partition(|(path, base)| local.items.get(*path).is_some_and(|item| has_content(item, base)));
        // A directory that shares nothing with `other` is no copy of it.
        if equal.is_empty() {
            continue;
        }
        latest_time = latest_time.max(equal.iter().chain(&different).map(|(_, base)| base.local_modified).max());
        different_bases.extend(different);
        equal_paths.extend(equal.into_iter().map(|(path, _)| path));
    }
    let (mut changed_paths, mut sources) = (BTreeSet::new(), BTreeMap::new());
    let moved_ids: BTreeSet<ContentId> = different_bases.iter().map(|(_, base)| base.content_id).collect();
    let moved_times = different_bases.iter().map(|(_, base)| (base.content_id, base.local_modified)).into_group_map();
    for (path, base) in different_bases {
        let list_ancestors = || path.list_ancestors().skip(1).filter_map(|path| local.items.get_key_value(&path));
        // A removal sets the time of a directory, so an older copy, such as a backup, never had the contents.
        let is_newer = list_ancestors().all(|(_, item)| item.node.modified < base.local_modified);
        let is_below_file = list_ancestors().any(|(path, item)| {
            !item.node.is_directory()
                && equal_paths.contains(path)
                && !moved_ids.contains(&item.node.content.compute_id())
        });
        if is_newer && base.local_modified <= now || is_below_file {
            continue;
        }
        changed_paths.insert(path);
        if synced.get_base(path).is_none() && has_remote_content(remote, path, base.content_id) {
            synced.add_update(Update::SourceContent(path.clone(), Some(base.content_id)));
            sources.insert(base.content_id, path);
        }
        sources.entry(base.content_id).or_insert(path);
    }
    for (path, item) in local.items.range(root.get_descendant_range()) {
        let Some(content_id) = synced.get_base(path).map(|base| base.content_id) else { continue };
        let is_inherited = equal_paths.contains(path);
        let is_new = latest_time.is_some_and(|time| item.node.modified >= time)
            && local.items.range(path.get_descendant_range()).next().is_none();
        // A rename keeps the source's time, so a file with only the time of its own old version is that version.
        let has_time = |time: Timestamp| is_same_time(time, item.node.modified);
        let is_old_version = || {
            let mut nodes = remote.list_summaries(path).into_iter().filter_map(|summary| summary.node);
            nodes.any(|node| node.content_id == content_id && has_time(node.modified))
                && !moved_times[&content_id].iter().copied().any(has_time)
        };
        match sources.get(&content_id) {
            _ if has_remote_content(remote, path, content_id) => {}
            // All directories have equal contents, so one that is new or has replaced a file is no old version.
            _ if item.node.is_directory() && !is_inherited && (is_new || changed_paths.contains(path)) => {
                synced.set_base(path, None)
            }
            Some(&source) if !item.node.is_directory() && !is_old_version() => {
                synced.set_intent(path, Some(Intent::ConfirmRename { source: source.clone(), is_inherited }));
            }
            _ => {}
        }
    }
}

/// Removes the marks of [`mark_missing_paths`] that a change on either side has decided.
///
/// A possibly renamed item is outdated once its source is restored. It is renamed if `put` includes it, or if its source is
/// gone and no directory had its old version.
pub(super) fn resolve_missing_paths(remote: &Catalog, local: &LocalTree, synced: &mut SyncedTree, command: Command) {
    for (path, content_id) in synced.source_contents().clone() {
        if synced.get_base(&path).is_some() || !has_remote_content(remote, &path, content_id) {
            synced.add_update(Update::SourceContent(path, None));
        }
    }
    let mut bases = Vec::new();
    for (path, state) in synced.walk_tree(&local.mapping.remote) {
        let (Some(Intent::ConfirmRename { source, is_inherited }), Some(base)) = (state.intent.as_deref(), &state.base)
        else {
            continue;
        };
        if local.items.get(path).map_or_else(|| local.is_known_absent(path, false), |item| !has_content(item, base)) {
            bases.push((path.clone(), None));
        } else if synced.get_base(source).is_some_and(|restored| restored.content_id == base.content_id) {
            bases.push((path.clone(), Some(base.clone())));
        } else if command == Command::Put || !is_inherited && !is_undecided(local, synced, source) {
            bases.push((path.clone(), None));
        }
    }
    bases.into_iter().for_each(|(path, base)| synced.set_base(&path, base));
}

fn is_undecided(local: &LocalTree, synced: &SyncedTree, path: &VaultPath) -> bool {
    synced.source_contents().contains_key(path) && !local.items.contains_key(path)
}

/// Lists the bases that `state` may have, given that its intent may have been executed.
fn list_possible_bases<'a>(remote: &Catalog, path: &VaultPath, state: &'a PathState) -> Vec<&'a Base> {
    match state.intent.as_deref() {
        Some(Intent::Upload { base, node }) if find_upload(remote, path, base, *node).is_some() => vec![base],
        Some(Intent::Download { base, .. } | Intent::SetLocalMode(base)) => {
            [base].into_iter().chain(&state.base).collect()
        }
        _ => state.base.iter().collect(),
    }
}

fn has_remote_content(remote: &Catalog, path: &VaultPath, content_id: ContentId) -> bool {
    remote.get_current(path).is_some_and(|(_, node)| node.content.compute_id() == content_id)
}
