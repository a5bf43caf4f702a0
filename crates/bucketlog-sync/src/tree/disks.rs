//! Detects that the bases describe another directory, although its ID or path is the same.

use std::collections::BTreeSet;
use std::path::Path;

use bucketlog_files::VaultPath;
use bucketlog_vault_core::catalog::Catalog;

use super::bases::has_content;
use super::synced::{Base, Intent, SyncedTree};
use crate::local::{DirectoryId, Fingerprint, LocalItem, LocalTree, PathMapping, is_same_time, read_change_time};

/// Returns true if `root`, which has no unique ID, lacks more of its stored files than it has unchanged or renamed.
///
/// Unrelated disks share directory names, empty files and a few files of their vendor.
pub(super) fn may_be_other_disk(remote: &Catalog, local: &LocalTree, synced: &SyncedTree, root: &VaultPath) -> bool {
    let new_items = local.items.range(root.get_descendant_range()).filter(|(path, _)| synced.get_base(path).is_none());
    let new_files: BTreeSet<_> = new_items.map(|(_, item)| (item.node.size(), item.node.modified)).collect();
    let (mut present_count, mut missing_count) = (0_usize, 0_usize);
    for (path, base) in synced.walk_bases(root) {
        match (local.items.get(path), remote.get_current(path)) {
            (Some(item), _) => present_count += usize::from(item.node.size() > 0 && has_content(item, base)),
            (None, Some((_, node))) if node.size() > 0 && new_files.contains(&(node.size(), base.local_modified)) => {
                present_count += 1;
            }
            _ if matches!(synced.get_intent(path), Some(Intent::RemoveRemote { .. } | Intent::RemoveLocal { .. })) => {}
            (None, Some((_, node))) => {
                missing_count +=
                    usize::from(local.is_known_absent(path, node.is_directory()) && !remote.has_children(path));
            }
            (None, None) => {}
        }
    }
    missing_count > present_count
}

/// Returns the scanned root or mount point of each file system that is older than its bases, as a disk image is.
///
/// A change by the user sets the change time of the item, of the directory that lost it, or of a renamed ancestor. A
/// path that differs from its base without such a time has never had that base. `mapping` is the state's.
pub(super) fn find_older_images(
    remote: &Catalog,
    local: &LocalTree,
    synced: &SyncedTree,
    mapping: &PathMapping,
) -> BTreeSet<VaultPath> {
    let is_mount_point = |path: &VaultPath| local.items.get(path).is_some_and(|item| item.mount.is_some());
    let is_older = |(path, base): &(&VaultPath, &Base)| {
        let Some((_, base_time)) = base.local_identity else { return false };
        // After a step of the clock, a new edit has an earlier time too.
        let is_old_version = |(path, item): (&VaultPath, &LocalItem)| {
            let mut nodes = remote.list_summaries(path).into_iter().filter_map(|summary| summary.node);
            nodes.any(|node| {
                node.content_id == item.node.content.compute_id() && is_same_time(node.modified, item.node.modified)
            })
        };
        let is_candidate = match local.items.get(*path) {
            Some(item) if item.fingerprint.changed >= base_time => false,
            Some(item) if has_content(item, base) => {
                let is_added =
                    |child: &VaultPath| synced.get_base(child).is_none() && child.parent().as_ref() == Some(path);
                local.items.range(path.get_descendant_range()).filter(|(child, _)| is_added(child)).any(is_old_version)
            }
            Some(item) => is_old_version((path, item)),
            None => local.is_known_absent(path, false),
        };
        let mut has_earlier_time = false;
        // The times are read again, because the scan reads a directory's before its entries.
        for ancestor in is_candidate.then(|| path.list_ancestors()).into_iter().flatten() {
            let is_root = ancestor == mapping.remote || is_mount_point(&ancestor);
            match read_change_time(&mapping.to_local(&ancestor)) {
                _ if is_root && has_earlier_time => return true,
                Some(time) if time >= base_time => return false,
                time if is_root => return time.is_some(),
                time => has_earlier_time |= time.is_some(),
            }
        }
        false
    };
    let find_root =
        |path: &VaultPath| path.list_ancestors().find(|path| *path == local.mapping.remote || is_mount_point(path));
    synced.walk_bases(&local.mapping.remote).filter(is_older).filter_map(|(path, _)| find_root(path)).collect()
}

/// Returns whether `mapping.local`, which has `id`, is another directory than its base describes, if the base tells.
pub(super) fn is_replaced_directory(mapping: &PathMapping, synced: &SyncedTree, id: DirectoryId) -> Option<bool> {
    let PathMapping { local: directory, remote: root } = mapping;
    let (inode, base_time) = synced.get_base(root)?.local_identity?;
    // A new directory may reuse the inode number.
    let is_newer = read_change_time(directory).is_some() && id.created > Some(base_time);
    Some(is_newer || Fingerprint::new(&directory.metadata().ok()?).inode != inode)
}

/// Returns false if `directory` has nothing but directories below it.
pub(super) fn has_files(directory: &Path) -> bool {
    let Ok(entries) = directory.read_dir() else { return false };
    entries
        .flatten()
        .any(|entry| !entry.file_type().is_ok_and(|file_type| file_type.is_dir()) || has_files(&entry.path()))
}

/// Returns true if the change time of `path` is earlier than the one that its base has recorded.
pub(super) fn precedes_base(synced: &SyncedTree, mapping: &PathMapping, path: &VaultPath) -> bool {
    let identity = synced.get_base(path).and_then(|base| base.local_identity);
    identity.zip(read_change_time(&mapping.to_local(path))).is_some_and(|((_, base_time), time)| time < base_time)
}
