//! Corrects the synced tree where it lags behind the other two trees, or describes another log or disk. It performs no
//! I/O.
#![doc = include_str!("bases.md")]

use std::cell::LazyCell;
use std::collections::BTreeSet;

use bucketlog_files::internal::Change;
use bucketlog_files::{NodeSummary, Timestamp, VaultPath};
use bucketlog_vault_core::catalog::{Catalog, VersionSummary};

use super::Command;
use super::attached::is_attachment_record;
use super::synced::{Base, Intent, OTHER_LOG_UPLOAD_VERSION, SyncedTree, Update};
use crate::local::{LocalItem, LocalTree, is_same_time};

/// Ends the intents whose effect the remote or local tree shows. A removal that is not in the log keeps its
/// intent, because a request that timed out may still be saved. So does an upload, until its commit is cancelled.
///
/// Returns the path and version number of each upload that is in the log.
pub(super) fn resolve_intents(remote: &Catalog, local: &LocalTree, synced: &mut SyncedTree) -> Vec<(VaultPath, u64)> {
    let (mut bases, mut updates, mut modes, mut uploads) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    for (path, state) in synced.walk_tree(&local.mapping.remote) {
        let Some(intent) = state.intent.as_deref() else { continue };
        let item = local.items.get(path);
        let base = match intent {
            Intent::Compare
            | Intent::ConfirmRename { .. }
            | Intent::RestoreRemoteMode(_)
            | Intent::ConfirmRemoval
            | Intent::NewDirectory
            | Intent::RestoredVersion(_) => continue,
            Intent::Upload { base, node } => {
                let to_base = |version| Base {
                    version,
                    content_version: find_content_version(remote, synced, path, version),
                    ..base.clone()
                };
                let uploaded = find_upload(remote, path, base, *node).map(to_base);
                if uploaded.is_none() && !synced.list_pending_commits(path).is_empty() {
                    continue;
                }
                if let Some((previous, uploaded)) = state.base.as_ref().zip(uploaded.as_ref()) {
                    modes.extend(
                        find_overwritten_mode(remote, path, previous, uploaded, node.mode)
                            .map(|mode| (path.clone(), mode)),
                    );
                }
                uploads.extend(uploaded.as_ref().map(|base| (path.clone(), base.version)));
                uploaded.or(state.base.clone())
            }
            Intent::RemoveRemote { version } => {
                let summaries = remote.list_summaries(path);
                let Some(next) = summaries.iter().find(|summary| summary.number > *version) else { continue };
                state.base.clone().filter(|_| next.node.is_some() || is_attachment_record(remote, next.number))
            }
            _ if item.is_none() && !local.is_known_absent(path, false) => continue,
            Intent::Download { base, .. } if item.is_some_and(|item| has_content(item, base)) => Some(base.clone()),
            Intent::RemoveLocal { inode } if item.is_none_or(|item| item.fingerprint.inode != *inode) => {
                // If an import has restored the version since, it matters whether `sync` or the user removed the item.
                let is_current =
                    |base: &&Base| remote.get_current(path).is_some_and(|(current, _)| current.number <= base.version);
                updates.extend(
                    state
                        .base
                        .as_ref()
                        .filter(is_current)
                        .map(|base| Update::SourceContent(path.clone(), Some(base.content_id))),
                );
                None
            }
            Intent::SetLocalMode(base) if item.is_some_and(|item| item.node.mode == base.local_mode) => {
                Some(base.clone())
            }
            Intent::Download { .. } | Intent::RemoveLocal { .. } | Intent::SetLocalMode(_) => state.base.clone(),
        };
        bases.push((path.clone(), base));
    }
    bases.into_iter().for_each(|(path, base)| synced.set_base(&path, base));
    updates.into_iter().for_each(|update| synced.add_update(update));
    modes.into_iter().for_each(|(path, mode)| synced.set_intent(&path, Some(Intent::RestoreRemoteMode(mode))));
    uploads
}

/// Returns the mode of the version that an edit of `previous` has replaced, if it differs from `uploaded_mode` although
/// the user changed only the contents.
fn find_overwritten_mode(
    remote: &Catalog,
    path: &VaultPath,
    previous: &Base,
    uploaded: &Base,
    uploaded_mode: u32,
) -> Option<u32> {
    let replaced = remote.list_summaries(path).into_iter().rfind(|summary| summary.number < uploaded.version)?;
    let is_edit = previous.content_id != uploaded.content_id && previous.local_mode == uploaded.local_mode;
    let node =
        replaced.node.filter(|node| replaced.number > previous.version && node.content_id == previous.content_id)?;
    (is_edit && node.mode != uploaded_mode).then_some(node.mode)
}

/// Returns the number of the version that an [`Intent::Upload`] has created.
pub(super) fn find_upload(remote: &Catalog, path: &VaultPath, base: &Base, node: NodeSummary) -> Option<u64> {
    let is_upload = |summary: &VersionSummary| summary.number >= base.version && summary.node == Some(node);
    remote.list_summaries(path).into_iter().find(is_upload).map(|summary| summary.number)
}

/// Gives each item that is unchanged since it had a base in another log that base, for [`remove_unknown_bases`]. An item
/// that is a change of its base in this log and conflicts with nothing keeps that one.
pub(super) fn apply_other_log_bases(remote: &Catalog, local: &LocalTree, synced: &mut SyncedTree) {
    for (path, base) in synced.list_other_log_bases(&local.mapping.remote) {
        let (item, summaries) = (local.items.get(&path), remote.list_summaries(&path));
        // A file at a path without a history has not been read.
        if item.map_or_else(|| !local.is_known_absent(&path, false), |_| summaries.is_empty()) {
            continue;
        }
        synced.set_other_log_base(&path, None);
        let Some(item) = item.filter(|item| has_content(item, &base)) else {
            continue;
        };
        if synced.get_intent(&path).is_some() || synced.get_base(&path).is_some_and(|base| has_content(item, base)) {
            continue;
        }
        // An upload only decides a conflict between files. If this log has its contents, the user may have restored them.
        let is_stored =
            summaries.iter().filter_map(|summary| summary.node).any(|node| node.content_id == base.content_id);
        if base.version == OTHER_LOG_UPLOAD_VERSION && (is_stored || item.node.is_directory()) {
            continue;
        }
        let is_equal = |summary: &VersionSummary| {
            summary.number >= base.content_version
                && summary.node.is_some_and(|node| {
                    node.content_id == base.content_id
                        && (item.node.is_directory() || is_same_time(node.modified, base.local_modified))
                })
        };
        let has_conflict = synced.get_base(&path).is_none_or(|base| find_remote_edit(remote, &path, base).is_some());
        let version = summaries.into_iter().rfind(is_equal).map(|summary| summary.number).or(has_conflict.then_some(0));
        if let Some(version) = version {
            synced.set_base(&path, Some(Base { version, ..base }));
        }
    }
}

/// Corrects the bases that are not in the log, as after the import of an older archive. Such a base becomes the version
/// with its contents that the archive has or another device has stored again. Without one, its contents count as a
/// local change. If the user has not changed them and the vault has a later edit, they give it the name.
///
/// An unchanged item keeps a base below [`Catalog::lost_history_size`], because the vault has replaced or removed that version.
/// It also keeps one below `accepted_loss_size`, whose version was either removed or lost. The result lists those paths.
pub(super) fn remove_unknown_bases(
    remote: &Catalog,
    local: &LocalTree,
    synced: &mut SyncedTree,
    accepted_loss_size: u64,
) -> Vec<VaultPath> {
    let bases = synced.walk_bases(&local.mapping.remote).filter(|(path, base)| is_unknown_base(remote, path, base));
    let unknown = Vec::from_iter(bases.map(|(path, base)| (path.clone(), base.clone())));
    let mut ambiguous_paths = Vec::new();
    for (path, base) in unknown {
        let to_base = |summary: VersionSummary| {
            let base = Base { version: summary.number, ..base.clone() };
            let mode = summary.node.filter(|node| node.content_id == base.content_id)?.mode;
            find_summary(remote, &path, &base).filter(|_| base.version >= base.content_version)?;
            Some(if mode == base.remote_mode { base } else { Base { remote_mode: mode, local_mode: mode, ..base } })
        };
        let stored_base = remote.list_summaries(&path).into_iter().find_map(to_base);
        // The compaction has closed the records of all its versions.
        let is_lost_history = (1..remote.lost_history_size).contains(&base.version)
            && remote.chunks.closed.contains(&base.version)
            && remote.get_current(&path).is_none_or(|(current, _)| current.number > base.version);
        let is_changed = local
            .items
            .get(&path)
            .map_or_else(|| local.is_known_absent(&path, false), |item| !has_content(item, &base));
        if stored_base.is_none() && is_lost_history && !is_changed {
            continue;
        }
        if stored_base.is_none()
            && !is_changed
            && (1..accepted_loss_size).contains(&base.version)
            && remote.chunks.closed.contains(&base.version)
            && remote.get_current(&path).is_none_or(|(_, node)| node.content.compute_id() != base.content_id)
        {
            ambiguous_paths.push(path);
            continue;
        }
        let is_outdated =
            remote.get_current(&path).zip(local.items.get(&path)).is_some_and(|((current, node), item)| {
                // The item has the contents of `base`, so its later times are not those of an edit.
                let changed = base.local_identity.map_or(item.fingerprint.changed, |(_, changed)| changed);
                let is_later = node.modified > item.node.modified.min(base.local_modified)
                    && current.time > item.fingerprint.changed.min(changed);
                is_later && has_content(item, &base) && !item.node.is_directory() && node.content != item.node.content
            });
        // The contents of an inferred base that the vault cannot restore are kept as a conflict copy.
        let outdated_base = is_outdated.then(|| Base { version: 0, is_inferred: true, ..base.clone() });
        synced.set_base(&path, stored_base.or(outdated_base));
        // The upload may fail, and another device may store the contents or an edit before the next pass.
        let may_exist = local.items.contains_key(&path) || !local.is_known_absent(&path, false);
        if may_exist && synced.get_base(&path).is_none() {
            synced.set_other_log_base(&path, Some(&base));
        }
    }
    ambiguous_paths
}

/// Returns true if the log lacks the version of `base`.
pub(super) fn is_unknown_base(remote: &Catalog, path: &VaultPath, base: &Base) -> bool {
    match remote.get_current(path) {
        _ if base.is_moved() => false,
        Some((current, node)) if current.number == base.version => node.content.compute_id() != base.content_id,
        _ => !path.is_root() && find_summary(remote, path, base).is_none(),
    }
}

/// Keeps the bases of a possibly unrelated log from causing a removal on either side.
///
/// A missing path may have been deleted for the other log only. It loses its base, and if `marks_missing_paths` it stays
/// as it is on both sides until the user runs `get` or `rm`. As in a copy, a removal in the vault applies only to a file
/// with the time of the removed version.
pub(super) fn resolve_unconfirmed_bases(
    remote: &Catalog,
    local: &LocalTree,
    synced: &mut SyncedTree,
    marks_missing_paths: bool,
) {
    let unconfirmed = synced.walk_bases(&local.mapping.remote).filter(|(_, base)| base.is_unconfirmed);
    for (path, base) in Vec::from_iter(unconfirmed.map(|(path, base)| (path.clone(), base.clone()))) {
        if local.items.contains_key(&path) {
            synced.confirm_base(&path);
            let node = find_summary(remote, &path, &base).and_then(|summary| summary.node);
            if remote.get_current(&path).is_none()
                && synced.get_intent(&path).is_none()
                && node.is_some_and(|node| !is_same_time(node.modified, base.local_modified))
            {
                synced.set_intent(&path, Some(Intent::ConfirmRemoval));
            }
        } else if local.is_known_absent(&path, false) {
            synced.set_base(&path, None);
            if marks_missing_paths {
                synced.add_update(Update::SourceContent(path, Some(base.content_id)));
            }
        }
    }
}

/// Returns the [`Base::content_version`] of the version number `version` of `path`.
pub(super) fn find_content_version(remote: &Catalog, synced: &SyncedTree, path: &VaultPath, version: u64) -> u64 {
    let mut summaries = remote.list_summaries(path);
    summaries.retain(|summary| summary.number <= version);
    let get_content_id = |summary: &VersionSummary| summary.node.map(|node| node.content_id);
    let is_equal = |summary: &VersionSummary| get_content_id(summary) == summaries.last().and_then(get_content_id);
    let write_index = summaries.iter().rposition(|summary| !is_equal(summary)).map_or(0, |index| index + 1);
    let write_version = summaries.get(write_index).map_or(version, |summary| summary.number);
    match summaries[..write_index].iter().rfind(|summary| is_equal(summary)) {
        Some(earlier) => write_version.min(earlier.number + 1),
        None if synced.has_history => 0,
        None => write_version,
    }
}

pub(super) fn find_summary(remote: &Catalog, path: &VaultPath, base: &Base) -> Option<VersionSummary> {
    // One record can give a path two versions, of which devices see only the last.
    let summary = remote.list_summaries(path).into_iter().rfind(|summary| summary.number == base.version);
    summary.filter(|summary| summary.node.is_some_and(|node| node.content_id == base.content_id))
}

/// Gives a base to each local item that equals a version which the synced tree cannot know, as with a profile from a
/// backup. Such an item is no edit. Outside a copy, it must also have the version's time, as a download does.
///
/// The bases below `copies` are those of other directories. A missing or different item there is no change of its
/// base, and may equal any version. With `keeps_restores`, what `get --version` has restored there is still an edit.
pub(super) fn infer_bases(
    remote: &Catalog,
    local: &LocalTree,
    synced: &mut SyncedTree,
    command: Command,
    copies: &BTreeSet<VaultPath>,
    keeps_restores: bool,
) {
    let mut bases = Vec::new();
    for (path, base) in copies.iter().flat_map(|root| synced.walk_bases(root)) {
        let to_base =
            |item: &LocalItem| Base { local_mode: item.node.mode, remote_mode: item.node.mode, ..base.clone() };
        bases.push((path.clone(), local.items.get(path).filter(|item| has_content(item, base)).map(to_base)));
    }
    let list_moved_contents = || {
        let is_gone = |(path, base): &(&VaultPath, &Base)| match local.items.get(*path) {
            Some(item) => !has_content(item, base),
            None => local.is_known_absent(path, false),
        };
        // If the vault has lost the source too, an earlier pass may have applied that rename.
        let is_stored = |(path, base): &(&VaultPath, &Base)| find_remote_edit(remote, path, base).is_none();
        let bases = synced.walk_bases(&local.mapping.remote).filter(is_gone).filter(is_stored);
        bases.map(|(_, base)| base.content_id).collect::<BTreeSet<_>>()
    };
    let (moved_contents, mut inferred_parents, mut unconfirmed_paths) =
        (LazyCell::new(list_moved_contents), BTreeSet::new(), Vec::new());
    for (path, item) in local.items.iter().rev() {
        let current = remote.get_current(path);
        if current.is_some_and(|(_, node)| node.content == item.node.content) {
            continue;
        }
        let first_unsynced_version = match synced.get_base(path) {
            Some(base) if has_content(item, base) => continue,
            // An earlier version is the user's choice, as when a conflict copy is renamed over its original.
            Some(base) => base.version.saturating_add(1).max(synced.get_first_unsynced_version(path)),
            None if *path == local.mapping.remote => continue,
            None => synced.get_first_unsynced_version(path),
        };
        let is_in_copy = !copies.is_empty() && path.list_ancestors().any(|path| copies.contains(&path));
        if (!is_in_copy || keeps_restores)
            && synced.get_intent(path) == Some(&Intent::RestoredVersion(item.node.content.compute_id()))
        {
            continue;
        }
        // Equal contents alone must not revert an edit, remove a new file, or keep `put` from storing it.
        let needs_time = (!is_in_copy || current.is_none() && !item.node.is_directory() || command == Command::Put)
            && !inferred_parents.contains(path);
        let to_base = |summary: VersionSummary| {
            let node = summary.node.filter(|_| summary.number >= first_unsynced_version || is_in_copy)?;
            let is_equal = node.content_id == item.node.content.compute_id()
                && (!needs_time || is_same_time(node.modified, item.node.modified))
                && (is_in_copy || item.node.is_directory() || !moved_contents.contains(&node.content_id));
            let content_version = is_equal.then(|| find_content_version(remote, synced, path, summary.number))?;
            Some(Base { is_inferred: true, content_version, ..Base::for_copy(summary.number, node, item) })
        };
        let base = remote.list_summaries(path).into_iter().rev().find_map(to_base);
        inferred_parents.extend(base.as_ref().and_then(|_| path.parent()));
        unconfirmed_paths.extend((base.is_some() && !is_in_copy).then_some(path));
        if base.is_some() || is_in_copy {
            bases.push((path.clone(), base));
        }
    }
    bases.into_iter().for_each(|(path, base)| synced.set_base(&path, base));
    unconfirmed_paths.into_iter().for_each(|path| synced.set_intent(path, Some(Intent::ConfirmRemoval)));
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

pub(super) fn has_content(item: &LocalItem, base: &Base) -> bool {
    item.node.content.compute_id() == base.content_id
}

/// Any time matches that of a directory, which changes with its entries.
pub(super) fn has_time(item: &LocalItem, modified: Timestamp) -> bool {
    item.node.is_directory() || is_same_time(modified, item.node.modified)
}
