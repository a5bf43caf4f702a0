//! The decisions of `sync`, `put` and `get`, as a pure function of the remote, local and synced trees.
//!
//! A side has changed a path if its contents differ from the base. Attributes never decide which contents win.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bucketlog_files::internal::Change;
use bucketlog_files::{Content, Item, Node, VaultPath};
use bucketlog_fs::PRIVATE_MODE;
use bucketlog_vault_core::catalog::{Catalog, VersionSummary};
use bucketlog_vault_core::record::MODE_MASK;
use itertools::{EitherOrBoth, merge_join_by};

use super::Command;
use super::bases::{find_content_version, find_copy_removal, find_remote_edit, find_summary};
use super::synced::{Base, Intent, SyncedTree};
use crate::SkipReason;
use crate::local::{LocalItem, LocalTree, OWNER_ACCESS, is_same_time};

/// All lists have children before their parents.
#[derive(Default)]
pub(super) struct Plan {
    /// The new bases of the paths whose contents or modes are equal on both sides.
    pub bases: Vec<(VaultPath, Option<Base>)>,
    pub uploads: Vec<PlannedUpload>,
    /// Removals and changes of attributes.
    pub remote_changes: Vec<Change>,
    /// Files that are equal on both sides, and of which the vault has lost chunks.
    pub repairs: Vec<VaultPath>,
    pub downloads: Vec<PlannedDownload>,
    pub local_removals: Vec<VaultPath>,
    /// Items whose contents are equal on both sides, each with the mode that the local one gets.
    pub local_attributes: Vec<(Item, u32)>,
    pub skipped: Vec<(VaultPath, SkipReason)>,
    /// The remote paths that `put` keeps, although the local tree lacks them.
    pub unseen_count: usize,
}

pub(super) struct PlannedUpload {
    pub path: VaultPath,
    pub base: Option<u64>,
    pub mode: u32,
    /// The new [`Base::remote_mode`]. It differs from `mode` if the local item has yet to get that.
    pub base_mode: u32,
}

pub(super) struct PlannedDownload {
    pub item: Item,
    pub content_version: u64,
    /// True if the local contents are stored nowhere else, and so must stay under another name.
    pub keeps_copy: bool,
    /// True if the local contents lost the name in a conflict.
    pub follows_conflict: bool,
    /// A change of the local file's mode that the vault lacks, and that the new contents keep.
    pub local_mode: Option<u32>,
}

/// One path in the three trees.
struct Row<'a> {
    path: &'a VaultPath,
    remote: Option<(u64, &'a Arc<Node>)>,
    local: Option<&'a LocalItem>,
    base: Option<&'a Base>,
    intent: Option<&'a Intent>,
}

/// Plans `sync` or `put`. A local file must have been read if its path has a base or a history.
pub(super) fn plan_changes(remote: &Catalog, local: &LocalTree, synced: &SyncedTree, command: Command) -> Plan {
    let root = &local.mapping.remote;
    let synthetic_modes = synced
        .walk_bases(root)
        .filter(|(_, base)| base.local_mode != base.remote_mode)
        .map(|(_, base)| base.local_mode)
        .collect();
    let mut planner = Planner { remote, synced, root, command, synthetic_modes, plan: Plan::default() };
    let (mut parents, mut undecided_paths) = (BTreeMap::<&[u8], Children>::new(), BTreeSet::new());
    for row in list_rows(remote, local, synced) {
        let is_directory = row.remote.is_some_and(|(_, node)| node.is_directory());
        let effect = match row.local.is_some() || local.is_known_absent(row.path, is_directory) {
            true => planner.plan_path(&row, parents.remove(row.path.as_bytes()).unwrap_or_default()),
            false if local.is_absent_and_ignored(row.path, is_directory) => RemoteEffect::Ignored,
            false => RemoteEffect::Kept,
        };
        let bytes = row.path.as_bytes();
        let siblings = parents.entry(&bytes[..(bytes.len() - row.path.name().len()).saturating_sub(1)]).or_default();
        match effect {
            RemoteEffect::Kept => siblings.has_remote_child |= row.remote.is_some(),
            RemoteEffect::Written => (siblings.has_remote_child, siblings.has_uploaded_child) = (true, true),
            RemoteEffect::Removed => {}
            RemoteEffect::Ignored => siblings.has_ignored_child |= row.remote.is_some(),
            RemoteEffect::Postponed => {
                siblings.has_postponed_child = true;
                siblings.has_remote_child |= row.remote.is_some();
            }
            RemoteEffect::Undecided => {
                siblings.has_undecided_child = true;
                undecided_paths.insert(row.path);
            }
        }
    }
    let is_outermost = |path: &&&VaultPath| path.parent().is_none_or(|parent| !undecided_paths.contains(&parent));
    let undecided = undecided_paths.iter().rev().filter(is_outermost);
    planner.plan.skipped.extend(undecided.map(|path| ((*path).clone(), SkipReason::MissingFromCopy)));
    // The report lists these in reverse, and a path can be restored only after the file at its ancestor is decided.
    planner.plan.skipped.sort_by(|left, right| right.0.cmp(&left.0));
    planner.plan
}

/// Plans the `get` of `items`, which lists parents first.
pub(super) fn plan_restore(remote: &Catalog, local: &LocalTree, synced: &SyncedTree, items: Vec<Item>) -> Plan {
    let mut plan = Plan::default();
    for item in items.into_iter().rev() {
        let local_node = local.items.get(&item.path).map(|local| &local.node);
        if let Some(node) = local_node.filter(|node| node.content == item.node.content) {
            let mode = if node.is_directory() { intersect_modes(item.node.mode, node.mode) } else { item.node.mode };
            plan.local_attributes.push((item, mode));
            continue;
        }
        let keeps_copy = local_node.is_some_and(|node| is_local_edit(remote, synced, &item.path, node));
        plan.downloads.push(PlannedDownload {
            content_version: find_content_version(remote, synced, &item.path, item.version),
            item,
            keeps_copy,
            follows_conflict: false,
            local_mode: None,
        });
    }
    plan
}

/// Returns false if `node` is the base of `path`, or a restorable version that a download or a copy has put there.
fn is_local_edit(remote: &Catalog, synced: &SyncedTree, path: &VaultPath, node: &Node) -> bool {
    let (content_id, base) = (node.content.compute_id(), synced.get_base(path));
    if base.is_some_and(|base| base.content_id == content_id && !base.is_inferred) {
        return false;
    }
    let first_unsynced_version =
        base.map_or(0, |base| base.version.saturating_add(1)).max(synced.get_first_unsynced_version(path));
    let (summaries, is_restored) =
        (remote.list_summaries(path), synced.get_intent(path) == Some(&Intent::RestoredVersion(content_id)));
    // The version is from before the folder was shared. A conflict copy would give it to the members.
    if is_restored && summaries.iter().filter_map(|summary| summary.node).all(|node| node.content_id != content_id) {
        return false;
    }
    let accepts_any_version =
        first_unsynced_version == 0 || base.is_some_and(|base| base.content_id == content_id) || is_restored;
    !summaries.iter().any(|&VersionSummary { number, node: stored, is_restorable }| {
        let Some(stored) = stored.filter(|stored| is_restorable && stored.content_id == content_id) else {
            return false;
        };
        accepts_any_version || number >= first_unsynced_version && is_same_time(stored.modified, node.modified)
    })
}

/// Joins the three trees, with children before their parents. The vault's root has no versions, and is left out.
fn list_rows<'a>(remote: &'a Catalog, local: &'a LocalTree, synced: &'a SyncedTree) -> impl Iterator<Item = Row<'a>> {
    let root = &local.mapping.remote;
    let remote_items = remote.walk_tree(root).rev().filter_map(|(path, versions)| {
        let version = versions.last()?;
        Some((path, (version.number, version.node()?)))
    });
    let rows = join_descending(
        join_descending(remote_items, local.items.iter().rev()),
        synced.walk_tree(root).rev().filter(|(_, state)| state.base.is_some()),
    );
    rows.filter(|(path, _)| !path.is_root()).map(|(path, (sides, state))| {
        let (remote, local) = sides.unwrap_or_default();
        let (base, intent) = state.map_or((None, None), |state| (state.base.as_ref(), state.intent.as_deref()));
        Row { path, remote, local, base, intent }
    })
}

fn join_descending<'a, Left, Right>(
    left: impl Iterator<Item = (&'a VaultPath, Left)>,
    right: impl Iterator<Item = (&'a VaultPath, Right)>,
) -> impl Iterator<Item = (&'a VaultPath, (Option<Left>, Option<Right>))> {
    merge_join_by(left, right, |left, right| right.0.cmp(left.0)).map(|pair| match pair {
        EitherOrBoth::Both((path, left), (_, right)) => (path, (Some(left), Some(right))),
        EitherOrBoth::Left((path, left)) => (path, (Some(left), None)),
        EitherOrBoth::Right((path, right)) => (path, (None, Some(right))),
    })
}

/// Returns `remote_mode` without the group's and others' permissions that `local_mode` denies.
pub(super) fn intersect_modes(remote_mode: u32, local_mode: u32) -> u32 {
    remote_mode & (local_mode | OWNER_ACCESS)
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum RemoteEffect {
    Kept,
    Written,
    Removed,
    /// It is absent locally, and stays in the vault only because a rule ignores it or a descendant.
    Ignored,
    /// It would be removed, but may just be missing from a copy.
    Undecided,
    /// The local item may have been renamed from an undecided path, and stays until that is decided.
    Postponed,
}

/// What the plan does with the children of one directory.
#[derive(Default)]
struct Children {
    /// True if a child will exist remotely, apart from the undecided and ignored ones.
    has_remote_child: bool,
    has_ignored_child: bool,
    has_uploaded_child: bool,
    has_undecided_child: bool,
    has_postponed_child: bool,
}

struct Planner<'a> {
    remote: &'a Catalog,
    synced: &'a SyncedTree,
    root: &'a VaultPath,
    command: Command,
    /// The modes that the file system has reported in place of a version's.
    synthetic_modes: BTreeSet<u32>,
    plan: Plan,
}

impl Planner<'_> {
    fn plan_path(&mut self, row: &Row<'_>, children: Children) -> RemoteEffect {
        let Children { has_uploaded_child, has_undecided_child, has_postponed_child, .. } = children;
        let has_remote_child = children.has_remote_child || children.has_ignored_child;
        let local_content = row.local.map(|item| &item.node.content);
        if local_content == row.remote.map(|(_, node)| &node.content) {
            self.merge_attributes(row);
            return RemoteEffect::Kept;
        }
        // `sync` creates its root directory itself, so that is no change by the user.
        let is_sync_root = self.command == Command::Sync && row.path == self.root;
        let is_changed = local_content.map(Content::compute_id) != row.base.map(|base| base.content_id);
        let is_possible_rename = matches!(row.intent, Some(Intent::ConfirmRename { .. }));
        if is_possible_rename && !is_changed {
            self.plan.skipped.push((row.path.clone(), SkipReason::PossiblyRenamed));
        }
        let is_undecided =
            has_undecided_child || row.base.is_none() && self.synced.source_contents().contains_key(row.path);
        match (row.local, row.remote) {
            (local, Some((_, node)))
                if is_undecided && !has_remote_child && (local.is_none() || node.is_directory()) =>
            {
                return RemoteEffect::Undecided;
            }
            _ if !is_changed && !has_uploaded_child && (is_possible_rename || has_postponed_child) => {
                return RemoteEffect::Postponed;
            }
            _ if (is_sync_root || !is_changed) && !has_uploaded_child => self.accept_remote(row, false),
            (Some(item), _) if has_remote_child && !item.node.is_directory() && self.command == Command::Sync => {
                self.accept_remote(row, true);
            }
            (Some(item), _) => {
                self.upload_item(row, item);
                return RemoteEffect::Written;
            }
            (None, Some((version, _))) if !has_remote_child && !self.has_remote_edit(row) => {
                self.plan.remote_changes.push(Change::Remove { path: row.path.clone(), base: version });
                return RemoteEffect::Removed;
            }
            // The base stays, so that the directory is removed once its ignored children are.
            (None, Some(_)) if !children.has_remote_child && !self.has_remote_edit(row) => {
                return RemoteEffect::Ignored;
            }
            (None, _) => self.accept_remote(row, false),
        }
        RemoteEffect::Kept
    }

    fn has_remote_edit(&self, row: &Row<'_>) -> bool {
        let base = row.base.filter(|base| row.remote.is_none_or(|(version, _)| version != base.version));
        base.is_some_and(|base| find_remote_edit(self.remote, row.path, base).is_some())
    }

    fn upload_item(&mut self, row: &Row<'_>, item: &LocalItem) {
        let base = match (row.base, row.remote) {
            (Some(_), Some((version, _))) if !self.has_remote_edit(row) => Some(version),
            (base, _) => base.map(|base| base.version),
        };
        // The local mode counts only if the user changed it, since a file system may store none.
        let mode_base = row.base.filter(|base| base.local_mode == item.node.mode);
        let is_synthetic = item.may_lack_mode && self.synthetic_modes.contains(&item.node.mode);
        let private_mode = if item.node.is_directory() { OWNER_ACCESS } else { PRIVATE_MODE };
        let base_mode = mode_base
            .map_or(if is_synthetic { item.node.mode & private_mode } else { item.node.mode }, |base| base.remote_mode);
        let remote = row
            .remote
            .filter(|(version, node)| mode_base.is_some() && base == Some(*version) && has_same_type(node, &item.node));
        let mode = remote.map_or(base_mode, |(_, node)| node.mode);
        self.plan.uploads.push(PlannedUpload { path: row.path.clone(), base, mode, base_mode });
    }

    /// Plans a path whose contents are equal on both sides.
    fn merge_attributes(&mut self, row: &Row<'_>) {
        let path = row.path;
        let (Some(item), Some((version, node))) = (row.local, row.remote) else {
            return self.plan.bases.push((path.clone(), None));
        };
        // A pack that failed to download may be intact, so only `put` replaces it.
        if !self.remote.chunks.has_content(node) || self.command == Command::Put && !self.remote.can_reuse_content(node)
        {
            self.plan.repairs.push(path.clone());
        }
        let (local_mode, remote_mode, is_put) = (item.node.mode, node.mode & MODE_MASK, self.command == Command::Put);
        let summary = node.to_summary();
        let base = row.base.filter(|base| base.content_id == summary.content_id);
        let (is_local_mode_changed, is_remote_mode_changed) = match base {
            _ if local_mode == remote_mode || matches!(node.content, Content::Symlink { .. }) => (false, false),
            Some(base) => (local_mode != base.local_mode, node.mode != base.remote_mode),
            None => (true, !is_put),
        };
        if is_remote_mode_changed && !is_put {
            // The contents need a base even if the pass ends before the modes are merged. No mode equals its own.
            if base.is_none() {
                let content_version = find_content_version(self.remote, self.synced, path, version);
                self.plan.bases.push((
                    path.clone(),
                    Some(Base {
                        content_version,
                        local_mode: u32::MAX,
                        remote_mode: u32::MAX,
                        ..Base::new(version, summary, item)
                    }),
                ));
            }
            let mode = if is_local_mode_changed { intersect_modes(remote_mode, local_mode) } else { remote_mode };
            return self.plan.local_attributes.push((Item { path: path.clone(), version, node: node.clone() }, mode));
        }
        // File systems round times and shift them by time zones, so only `put` stores a new time of equal contents.
        let is_time_changed = is_put && base.is_none_or(|base| base.local_modified != item.node.modified);
        let mode = match row.intent {
            _ if is_local_mode_changed => local_mode,
            Some(Intent::RestoreRemoteMode(mode)) if base.is_some_and(|base| base.version == version) => *mode,
            _ => node.mode,
        };
        let modified = if is_time_changed { item.node.modified } else { node.modified };
        // A removal that timed out may still be saved. If the user has restored the item, a new version outdates it.
        if (mode, modified) != (node.mode, node.modified) || matches!(row.intent, Some(Intent::RemoveRemote { .. })) {
            let change = Change::SetAttributes { path: path.clone(), base: version, mode, modified };
            return self.plan.remote_changes.push(change);
        }
        let is_downloaded = base.is_some_and(|base| base.is_downloaded);
        let mut new_base = Base { is_downloaded, ..Base::new(version, summary, item) };
        match base {
            Some(base) if !is_put => new_base.local_modified = base.local_modified,
            Some(base) if is_remote_mode_changed => new_base.remote_mode = base.remote_mode,
            _ => {}
        }
        new_base.content_version = match base {
            // This spares nearly all files a search of their history.
            Some(base) if (base.version, base.content_version) == (version, 0) => 0,
            _ => find_content_version(self.remote, self.synced, path, version),
        };
        if row.base != Some(&new_base) {
            self.plan.bases.push((path.clone(), Some(new_base)));
        }
    }

    /// Lets the remote side win. The local item is unchanged, unless `is_local_edit`.
    fn accept_remote(&mut self, row: &Row<'_>, is_local_edit: bool) {
        let path = row.path.clone();
        let has_local_file = row.local.is_some_and(|item| !item.node.is_directory());
        if self.command == Command::Put {
            self.plan.unseen_count += usize::from(row.local.is_none());
            return self.plan.skipped.extend(has_local_file.then_some((path, SkipReason::Outdated)));
        }
        // A directory without a recorded base may be a backup, with the last copy of a discarded version.
        let is_discarded = |base| !find_summary(self.remote, row.path, base).is_some_and(|item| item.is_restorable);
        let is_last_copy = has_local_file && row.base.is_some_and(|base| base.is_inferred && is_discarded(base));
        let Some((version, node)) = row.remote else {
            match is_last_copy || has_local_file && row.intent == Some(&Intent::ConfirmRemoval) {
                true => self.plan.skipped.push((path, SkipReason::Deleted)),
                false if path == *self.root || row.local.is_some_and(|item| item.mount.is_some()) => {}
                false => self.plan.local_removals.push(path),
            }
            return;
        };
        let mut local_mode = None;
        if let (Some(item), Some(base)) = (row.local, row.base)
            && has_same_type(node, &item.node)
            && item.node.mode != base.local_mode
        {
            let (mode, modified) = (item.node.mode, node.modified);
            if mode == node.mode {
                self.plan
                    .bases
                    .push((path.clone(), Some(Base { local_mode: mode, remote_mode: mode, ..base.clone() })));
            } else if node.mode == base.remote_mode {
                self.plan.remote_changes.push(Change::SetAttributes {
                    path: path.clone(),
                    base: version,
                    mode,
                    modified,
                });
                local_mode = Some(mode);
            }
        }
        // A conflict copy would store a deleted version again, so that goes to `.bucketlog-kept`.
        let is_deleted = || row.base.is_some_and(|base| find_summary(self.remote, row.path, base).is_some());
        let keeps_copy = is_local_edit || is_last_copy && !is_deleted();
        // A rename cannot replace a directory with a file, or the reverse.
        if !keeps_copy && row.local.is_some_and(|item| item.node.is_directory() != node.is_directory()) {
            self.plan.local_removals.push(path.clone());
        }
        let item = Item { path, version, node: node.clone() };
        self.plan.downloads.push(PlannedDownload {
            content_version: find_content_version(self.remote, self.synced, row.path, version),
            item,
            keeps_copy,
            local_mode,
            follows_conflict: has_local_file
                && !is_local_edit
                && row.base.is_some_and(|base| find_copy_removal(self.remote, row.path, base).is_some()),
        });
    }
}

fn has_same_type(left: &Node, right: &Node) -> bool {
    std::mem::discriminant(&left.content) == std::mem::discriminant(&right.content)
}
