//! Copies a tree from one bucket to another. It transfers only the tree's current chunks, so the target learns nothing else.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bucketlog_proof::Digest;

use crate::catalog::{Catalog, ChunkLocation};
use crate::commit::{Change, MAX_RECORD_CHANGES, Outcome, locate_uploaded_chunks};
use crate::error::{FileError, Result};
use crate::packs::group_chunks;
use crate::record::{CommitId, Operation};
use crate::trees::{MoveOptions, check_destination};
use crate::{Conflict, EditId, Node, Vault, VaultPath};

/// The current paths of a tree, relative to its root.
pub(super) type Tree = BTreeMap<VaultPath, TreeItem>;

#[derive(Clone, PartialEq, Eq)]
pub(super) struct TreeItem {
    pub version: u64,
    pub node: Arc<Node>,
    /// A copy keeps it, so that an open editor continues there without a conflict.
    edit: Option<EditId>,
}

impl Vault {
    /// Returns the tree `root` as of the last refresh.
    pub(super) fn capture_tree(&self, root: &VaultPath) -> Tree {
        capture_tree(&self.0.state.read().catalog, root)
    }

    /// Makes the tree `root`, which was `current`, equal to `expected`, which is a tree of `source`.
    ///
    /// Returns the last record's number and the conflicts, or `None` if the two were equal.
    pub(super) async fn mirror_tree(
        &self,
        root: &VaultPath,
        current: &Tree,
        source: &Vault,
        expected: &Tree,
    ) -> Result<Option<(u64, Vec<Conflict>)>> {
        let changes = list_changes(root, current, expected)?;
        let index = self.copy_missing_chunks(source, &changes).await?;
        self.append_changes(root, &changes, index).await
    }

    /// Like [`Self::mirror_tree`], for the destination of a rename or copy. With the conditions of `options`, it returns
    /// `None`, and changes no path, unless the tree is still `current`.
    pub(super) async fn replace_tree(
        &self,
        root: &VaultPath,
        current: &Tree,
        source: &Vault,
        expected: &Tree,
        options: MoveOptions,
    ) -> Result<Option<(u64, Vec<Conflict>)>> {
        let mut changes = match options.is_rename {
            true => list_rewrites(root, current, expected)?,
            false => list_changes(root, current, expected)?,
        };
        for (change, edit) in &mut changes {
            // No editor continues in a copy. Replay would ignore the write of a rename whose edit a conflict copy includes.
            let catalog = &self.0.state.read().catalog;
            let is_included = |edit: &EditId| {
                let mut copies = catalog.list_conflict_copies(change.path()).filter_map(|(_, copy)| copy.edit);
                copies.any(|other| other.editor == edit.editor && other.index >= edit.index)
            };
            edit.take_if(|edit| !options.is_rename || is_included(edit));
        }
        let index = self.copy_missing_chunks(source, &changes).await?;
        if options.conditions.is_none() || changes.is_empty() {
            let unchanged = || current.values().next().map(|item| (item.version, Vec::new()));
            return Ok(Some(self.append_changes(root, &changes, index).await?.or_else(unchanged).unwrap_or_default()));
        }
        let (first_batch, rest) = changes.split_at(changes.len().min(MAX_RECORD_CHANGES));
        let is_unchanged = |catalog: &Catalog| {
            capture_tree(catalog, root) == *current && check_destination(catalog, root, true).is_ok()
        };
        let id = self.lock_next_edit(root).await;
        let result = self.commit_whole_if(index, first_batch.to_vec(), *id, options.is_strict(), is_unchanged).await;
        let (number, conflicts) = match (result, self.0.find_applied_edit(*id)) {
            // A snapshot has replaced the record before its outcome was known.
            (Err(FileError::ConcurrentCollection), Some(applied)) => (Some(applied.sequence), Vec::new()),
            (result, _) => {
                let Some(mut commit) = result? else { return Ok(None) };
                let numbers: Vec<_> = commit.outcomes.drain(..).map(Outcome::into_result).collect::<Result<_>>()?;
                (numbers.into_iter().flatten().next(), commit.conflicts)
            }
        };
        drop(id);
        let Some(number) = number else { return Ok(None) };
        let (number, later_conflicts) =
            self.append_changes(root, rest, Vec::new()).await?.unwrap_or((number, Vec::new()));
        Ok(Some((number, [conflicts, later_conflicts].concat())))
    }

    /// Appends `changes` of the tree `root`, with the `index` of their upload. Returns the last record's number and the
    /// conflicts, or `None` if there are no changes.
    async fn append_changes(
        &self,
        root: &VaultPath,
        changes: &[(Change, Option<EditId>)],
        mut index: Vec<Operation>,
    ) -> Result<Option<(u64, Vec<Conflict>)>> {
        let (uploaded, mut result) = (locate_uploaded_chunks(&index), None);
        for batch in changes.chunks(MAX_RECORD_CHANGES) {
            // With a commit ID, the record removes nothing if it cannot write.
            let id = self.lock_next_edit(root).await;
            let mut operations = {
                let state = self.0.state.read();
                let commit = CommitId { edit: *id, log_size: state.log_size }.to_operation();
                [to_operations(&state.catalog, batch, &uploaded)?, vec![commit]].concat()
            };
            operations.append(&mut index);
            let (number, outcome) = self.append_record(operations).await?;
            if outcome.is_rejected {
                return self.check_detached(root).and(Err(FileError::ConcurrentCollection));
            }
            let conflicts = result.map_or(Vec::new(), |(_, conflicts)| conflicts);
            result = Some((number, [conflicts, outcome.conflicts].concat()));
        }
        self.store_snapshot_if_due().await;
        Ok(result)
    }

    /// Uploads the chunks of `changes` that this bucket lacks, and returns the index operations that are not appended yet.
    pub(super) async fn copy_missing_chunks(
        &self,
        source: &Vault,
        changes: &[(Change, Option<EditId>)],
    ) -> Result<Vec<Operation>> {
        let chunks = self.list_missing_chunks(source, changes)?;
        self.0.total_bytes.fetch_add(chunks.iter().map(|chunk| u64::from(chunk.1.length)).sum(), Ordering::Relaxed);
        let groups = group_chunks(chunks.into_iter(), |chunk| chunk.1.length as usize);
        let upload = self.upload_packs(groups.map(|group| source.clone().copy_chunks(group))).await?;
        upload.refusal.map_or(Ok(upload.operations), |refusal| Err(FileError::clone(&refusal)))
    }

    /// Lists the chunks of `changes` that this bucket lacks, with their locations in `source`, in the order of those.
    fn list_missing_chunks(
        &self,
        source: &Vault,
        changes: &[(Change, Option<EditId>)],
    ) -> Result<Vec<(Digest, ChunkLocation)>> {
        let mut missing = Vec::new();
        for (change, _) in changes {
            let catalog = &self.0.state.read().catalog;
            let hashes = change.chunks().iter().filter(|hash| !catalog.chunks.is_reusable(hash));
            missing.extend(hashes.map(|hash| (*hash, change.path())));
        }
        let (catalog, mut chunks) = (&source.0.state.read().catalog, BTreeMap::new());
        for (hash, path) in missing {
            let to_error =
                || FileError::InvalidInput(format!("the contents of {path} are lost; remove it or store it again"));
            let location = catalog.chunks.get_location(&hash).ok_or_else(to_error)?;
            chunks.insert((location.pack, location.offset), (hash, location));
        }
        Ok(chunks.into_values().collect())
    }
}

/// Fails if a chunk of a write is neither `uploaded` nor reusable.
pub(super) fn to_operations(
    catalog: &Catalog,
    changes: &[(Change, Option<EditId>)],
    uploaded: &HashMap<Digest, ChunkLocation>,
) -> Result<Vec<Operation>> {
    let operations = changes.iter().map(|(change, edit)| change.clone().into_operation(catalog, uploaded, *edit));
    operations.collect::<Option<_>>().ok_or(FileError::ConcurrentCollection)
}

pub(super) fn capture_tree(catalog: &Catalog, root: &VaultPath) -> Tree {
    let capture_item = |(path, versions): (&VaultPath, &Vec<crate::Version>)| {
        let version = versions.last()?;
        let item = TreeItem { version: version.number, node: version.node()?.clone(), edit: version.edit };
        Some((path.strip_prefix(root), item))
    };
    catalog.walk_tree(root).filter_map(capture_item).collect()
}

/// Returns true if both have the same paths, contents, modes and modification times.
pub(super) fn has_equal_nodes(left: &Tree, right: &Tree) -> bool {
    left.len() == right.len()
        && left.iter().zip(right).all(|(left, right)| (left.0, &left.1.node) == (right.0, &right.1.node))
}

/// Like [`list_changes`], but gives each path a new version, even if it has the expected contents. A concurrent rename in
/// the other direction removes only the versions that it has copied, and so cannot remove the last copy.
fn list_rewrites(root: &VaultPath, current: &Tree, expected: &Tree) -> Result<Vec<(Change, Option<EditId>)>> {
    let (mut changes, to_target) = (Vec::new(), |path: &VaultPath| path.rebase(&VaultPath::default(), root));
    for (path, stored) in current.iter().rev() {
        // Replay ignores a write if the current version has the same or a later edit of its editor.
        if expected.get(path).is_none_or(|item| item.edit.zip(stored.edit).is_some_and(|(a, b)| a.editor == b.editor)) {
            changes.push((Change::Remove { path: to_target(path)?, base: stored.version }, None));
        }
    }
    for (path, TreeItem { node, edit, .. }) in expected {
        let base = current.get(path).map(|stored| stored.version);
        changes.push((Change::Write { path: to_target(path)?, base, node: Node::clone(node) }, *edit));
    }
    Ok(changes)
}

/// Lists the removals, children first, and then the writes.
pub(super) fn list_changes(root: &VaultPath, current: &Tree, expected: &Tree) -> Result<Vec<(Change, Option<EditId>)>> {
    let (mut changes, to_target) = (Vec::new(), |path: &VaultPath| path.rebase(&VaultPath::default(), root));
    for (path, item) in current.iter().rev().filter(|(path, _)| !expected.contains_key(path)) {
        changes.push((Change::Remove { path: to_target(path)?, base: item.version }, None));
    }
    for (relative_path, TreeItem { node, edit, .. }) in expected {
        let (path, stored) = (to_target(relative_path)?, current.get(relative_path));
        match stored {
            // A bucket's root has no attributes.
            _ if path.is_root() => {}
            Some(stored) if stored.node == *node => {}
            Some(&TreeItem { version: base, node: ref stored, .. }) if stored.content == node.content => {
                changes.push((Change::SetAttributes { path, base, mode: node.mode, modified: node.modified }, None));
            }
            _ => changes
                .push((Change::Write { path, base: stored.map(|item| item.version), node: Node::clone(node) }, *edit)),
        }
    }
    Ok(changes)
}
