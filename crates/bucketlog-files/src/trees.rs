//! Renames and copies trees inside the bucket, and creates directories. Each is one record, and moves no contents.

use std::collections::{BTreeMap, BTreeSet};

use bucketlog_proof::Digest;

use super::catalog::{Attachment, AttachmentChange, Catalog, ChunkLocation};
use super::commit::{Change, Outcome};
use super::contents::NEW_FILE_MODE;
use super::error::{FileError, Result, retry_after_collection};
use super::packs::group_chunks;
use super::record::Operation;
use super::{Conflict, Content, EditId, Item, Node, Timestamp, Vault, VaultPath};

const NEW_DIRECTORY_MODE: u32 = 0o755;

/// What [`Vault::rename_tree`] or [`Vault::copy_tree`] did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MoveReport {
    /// The number of the new versions.
    pub version: u64,
    /// The number of files, links and directories at the destination.
    pub path_count: usize,
    /// The source's paths that stay, because another device has changed them or a child meanwhile.
    pub kept: Vec<VaultPath>,
    /// The files that another device has stored at the destination meanwhile.
    pub conflicts: Vec<Conflict>,
}

/// The state that the caller of [`crate::Namespace::rename_tree_if`] or [`crate::Namespace::copy_tree_if`] has seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MoveConditions {
    /// The [`Item::version`] of the source.
    pub source_version: u64,
    /// That of the destination, which is then replaced with all its descendants, or `None` if it does not exist.
    pub destination_version: Option<u64>,
    /// If true, a copy within a bucket also depends on its source, and the call fails with [`FileError::ChangingFolder`]
    /// while other devices keep extending the log. Otherwise its last record then has no condition.
    pub is_strict: bool,
}

/// How a tree is renamed or copied.
#[derive(Clone, Copy, Default)]
pub(super) struct MoveOptions {
    pub is_rename: bool,
    /// Without it, the rename of a tree with a shared folder fails.
    pub moves_shares: bool,
    pub conditions: Option<MoveConditions>,
}

impl Vault {
    /// Gives the file or directory `source` the path `destination`, which must not exist. Missing ancestors are created.
    ///
    /// The history continues under the new path. This device's queued edits of the tree are saved first.
    pub async fn rename_tree(&self, source: &VaultPath, destination: &VaultPath) -> Result<MoveReport> {
        let options = MoveOptions { is_rename: true, ..MoveOptions::default() };
        Ok(self.transfer_tree(source, destination, options).await?.expect("there are no conditions"))
    }

    /// Like [`Self::rename_tree`], but `source` stays and the copy has no history. The two share their chunks.
    pub async fn copy_tree(&self, source: &VaultPath, destination: &VaultPath) -> Result<MoveReport> {
        Ok(self.transfer_tree(source, destination, MoveOptions::default()).await?.expect("there are no conditions"))
    }

    /// Creates the empty directory `path`, which must not exist, and its missing ancestors. Returns its version number.
    pub async fn create_directory(&self, path: &VaultPath) -> Result<u64> {
        self.refresh().await?;
        check_destination(&self.0.state.read().catalog, path, false)?;
        let node = Node { content: Content::Directory, mode: NEW_DIRECTORY_MODE, modified: Timestamp::now() };
        let (change, id) = (Change::Write { path: path.clone(), base: None, node }, self.lock_next_edit(path).await);
        let is_free = |catalog: &Catalog| check_destination(catalog, path, false).is_ok();
        if let Some(mut commit) = self.commit_whole_if(Vec::new(), vec![(change, None)], *id, false, is_free).await? {
            let version = commit.outcomes.remove(0).into_result()?.expect("a write is never outdated");
            let Some(conflict) = commit.conflicts.iter().find(|conflict| conflict.path == *path) else {
                return Ok(version);
            };
            drop(id);
            self.restore_displaced_file(conflict, version).await?;
        }
        check_destination(&self.0.state.read().catalog, path, false)?;
        Err(FileError::ChangingFolder { path: path.clone() })
    }

    /// Moves the copy of `conflict` back to its path, if that is still the empty directory `version`.
    async fn restore_displaced_file(&self, Conflict { path, copy }: &Conflict, version: u64) -> Result<()> {
        let Some(file) = self.get_item(copy) else { return Ok(()) };
        let changes = [
            Change::Remove { path: path.clone(), base: version },
            Change::Remove { path: copy.clone(), base: file.version },
            Change::Write { path: path.clone(), base: None, node: Node::clone(&file.node) },
        ];
        let is_unchanged = |catalog: &Catalog| {
            let has_only = |root: &VaultPath, number: u64| {
                catalog.list_tree(root, None).is_ok_and(|items| matches!(&items[..], [item] if item.version == number))
            };
            has_only(path, version) && has_only(copy, file.version)
        };
        let (changes, id) = (changes.map(|change| (change, None)).into(), self.lock_next_edit(path).await);
        self.commit_whole_if(Vec::new(), changes, *id, false, is_unchanged).await.map(drop)
    }

    /// Returns `None`, and changes nothing, unless the conditions of `options` hold.
    pub(super) async fn transfer_tree(
        &self,
        source: &VaultPath,
        destination: &VaultPath,
        options: MoveOptions,
    ) -> Result<Option<MoveReport>> {
        check_disjoint(source, destination, options)?;
        let removed_roots =
            [options.is_rename.then_some(source), options.replaces_destination().then_some(destination)];
        for root in removed_roots.iter().flatten() {
            self.flush_tree(root).await?;
        }
        self.refresh().await?;
        // The versions of the new paths decide whether the folders keep their version numbers.
        if options.moves_shares && self.0.state.read().catalog.attachments.list_within(source).next().is_some() {
            self.refresh_history().await?;
        }
        let hooks = self.0.removal_hooks.get();
        for (hooks, root) in removed_roots.iter().filter_map(|root| hooks.zip(*root)) {
            hooks.prepare_removal(self, root).await?;
        }
        let id = self.lock_next_edit(source).await;
        let report = retry_after_collection(|| self.commit_tree(source, destination, options, *id)).await?;
        self.cache_saved_write().await;
        self.store_snapshot_if_due().await;
        drop(id);
        // A replaced destination is edited, and keeps its bases.
        if let Some(hooks) = hooks.filter(|_| options.is_rename && report.is_some()) {
            hooks.finish_rename(self, source).await;
        }
        Ok(report)
    }

    /// Makes one attempt.
    async fn commit_tree(
        &self,
        source: &VaultPath,
        destination: &VaultPath,
        options: MoveOptions,
        id: EditId,
    ) -> Result<Option<MoveReport>> {
        if let Some(applied) = self.0.find_applied_edit(id) {
            let path_count = self.0.state.read().catalog.list_tree(destination, None).map_or(0, |items| items.len());
            return Ok(Some(MoveReport { version: applied.sequence, path_count, ..MoveReport::default() }));
        }
        let (items, replaced, closed_chunks, share_moves, shares) = {
            let state = self.0.state.read();
            let (catalog, options) =
                (&state.catalog, MoveOptions { moves_shares: options.moves_shares && state.has_history, ..options });
            let get_version = |path| catalog.get_current(path).map(|(version, _)| version.number);
            let versions = (get_version(source), get_version(destination));
            if options.conditions.is_some_and(|seen| (Some(seen.source_version), seen.destination_version) != versions)
            {
                return Ok(None);
            }
            let items = catalog.list_tree(source, None)?;
            check_destination(catalog, destination, options.replaces_destination())?;
            let replaced = catalog.list_tree(destination, None).unwrap_or_default();
            let closed_chunks = list_closed_chunks(catalog, &items)?;
            let share_moves = self.list_share_moves(catalog, source, destination, options)?;
            (
                items,
                replaced,
                closed_chunks,
                share_moves,
                Vec::from_iter(catalog.attachments.list_within(source).cloned()),
            )
        };
        let mut operations = Vec::new();
        if !closed_chunks.is_empty() {
            let groups = group_chunks(closed_chunks.into_iter(), |chunk| chunk.1.length as usize);
            let upload = self.upload_packs(groups.map(|group| self.clone().copy_chunks(group))).await?;
            upload.refusal.map_or(Ok(()), |refusal| Err(FileError::clone(&refusal)))?;
            operations = upload.operations;
        }
        operations.extend(share_moves);
        let removed = if options.is_rename { &items[..] } else { &[] };
        let to_removal = |item: &Item| Change::Remove { path: item.path.clone(), base: item.version };
        let mut changes = Vec::from_iter(removed.iter().rev().chain(replaced.iter().rev()).map(to_removal));
        for item in &items {
            let path = item.path.rebase(source, destination)?;
            let rename = || Operation::Rename { source: item.path.clone(), destination: path.clone() };
            operations.extend(options.is_rename.then(rename));
            let replaced_root = replaced.first().filter(|_| item.path == *source);
            let mode = replaced_root.map_or(item.node.mode, |root| select_replacement_mode(&item.node, &root.node));
            changes.push(Change::Write { path, base: None, node: Node { mode, ..Node::clone(&item.node) } });
        }
        let is_unchanged = |catalog: &Catalog| {
            let has_source = || {
                catalog.list_tree(source, None).is_ok_and(|current| current == items)
                    && catalog.attachments.list_within(source).eq(&shares)
            };
            catalog.list_tree(destination, None).unwrap_or_default() == replaced
                && check_destination(catalog, destination, true).is_ok()
                && (!options.is_rename && !options.is_strict() || has_source())
        };
        let commit = match options.conditions {
            Some(_) => {
                let changes = changes.into_iter().map(|change| (change, None)).collect();
                self.commit_whole_if(operations, changes, id, options.is_strict(), is_unchanged).await
            }
            None => self.commit_whole(operations, changes, id).await.map(Some),
        };
        // A repeat of this call would have another `id`.
        let Some(commit) = commit.map_err(FileError::mark_unavailable_as_unconfirmed)? else { return Ok(None) };
        let first_write = commit.outcomes[removed.len() + replaced.len()].clone();
        let version = first_write.into_result()?.expect("a write is never outdated");
        // The ancestors of a shared folder are removed after its move, and the paths in a new one are that folder's.
        let is_kept = |(item, outcome): &(&Item, &Outcome)| {
            matches!(outcome, Outcome::Outdated)
                && (self.get_item(&item.path).is_some() || self.check_detached(&item.path).is_err())
        };
        let kept = removed.iter().rev().zip(&commit.outcomes).filter(is_kept).map(|(item, _)| item.path.clone());
        let kept = kept.rev().collect();
        Ok(Some(MoveReport { version, path_count: items.len(), kept, conflicts: commit.conflicts }))
    }

    /// Returns the operations that follow the writes of a rename: they move the shared folders in `source`, and then
    /// remove the directories that contained those.
    fn list_share_moves(
        &self,
        catalog: &Catalog,
        source: &VaultPath,
        destination: &VaultPath,
        options: MoveOptions,
    ) -> Result<Vec<Operation>> {
        let (mut operations, mut directories) = (Vec::new(), BTreeSet::new());
        for attachment in catalog.attachments.list_within(source).filter(|_| options.is_rename) {
            if !options.moves_shares {
                return Err(FileError::Attached { path: attachment.path.clone() });
            }
            let (id, path) = (attachment.share.get_id(), attachment.path.rebase(source, destination)?);
            let is_colliding =
                [&attachment.path, &path].iter().any(|path| self.hides_versions(catalog, attachment, path));
            let tree_hash = Catalog::default().hash_descendants(&path);
            operations.push(Operation::ChangeAttachment(AttachmentChange::Attach { id, path, tree_hash }));
            operations.extend(is_colliding.then(|| Operation::create_renumbering(id)));
            directories.extend(attachment.path.list_ancestors().skip(1).take_while(|path| path.is_within(source)));
        }
        let to_removal = |path| Some(Operation::Remove { base: catalog.get_current(&path)?.0.number, path });
        operations.extend(directories.into_iter().rev().filter_map(to_removal));
        Ok(operations)
    }

    /// Returns true if a file of the tree `path` has a version whose number would be that of a version of `attachment`.
    /// It needs the history.
    pub(super) fn hides_versions(&self, catalog: &Catalog, attachment: &Attachment, path: &VaultPath) -> bool {
        let offset = catalog.attachments.get_version_offset(attachment, self.is_own_share(&attachment.share));
        let versions = self.0.get_history(catalog, &BTreeMap::new()).list_versions(path);
        versions.iter().any(|(_, item)| item.number >= offset && item.node().is_some_and(|node| !node.is_directory()))
    }
}

impl MoveOptions {
    pub fn is_strict(&self) -> bool {
        self.conditions.is_some_and(|conditions| conditions.is_strict)
    }

    pub fn replaces_destination(&self) -> bool {
        self.conditions.is_some_and(|conditions| conditions.destination_version.is_some())
    }
}

/// Returns the mode of `source` once it has replaced `replaced`.
///
/// A temporary file with the default mode takes that of the file that it saves. Any other file keeps only the permissions
/// of group and others that both have.
pub(super) fn select_replacement_mode(source: &Node, replaced: &Node) -> u32 {
    match (&source.content, &replaced.content) {
        (Content::File { .. }, Content::File { .. }) if source.mode == NEW_FILE_MODE => replaced.mode,
        (Content::File { .. }, Content::File { .. }) => source.mode & (replaced.mode | !0o077),
        _ => source.mode,
    }
}

pub(super) fn check_disjoint(source: &VaultPath, destination: &VaultPath, options: MoveOptions) -> Result<()> {
    if destination.is_within(source) {
        return Err(FileError::InvalidInput(format!("the destination {destination} is {source} or inside it")));
    } else if options.replaces_destination() && source.is_within(destination) {
        return Err(FileError::InvalidInput(format!("{source} cannot replace {destination}, which contains it")));
    }
    Ok(())
}

/// Fails unless a new tree can be written at `path`, with `is_replaced` after the removal of the current one.
pub(super) fn check_destination(catalog: &Catalog, path: &VaultPath, is_replaced: bool) -> Result<()> {
    if let Some(attachment) = catalog.attachments.find_enclosing(path).filter(|attachment| attachment.path != *path) {
        return Err(FileError::Attached { path: attachment.path.clone() });
    }
    if path.is_root() || !is_replaced && catalog.get_current(path).is_some() {
        let message = format!("{path} already exists; choose another path, or remove it first");
        return Err(FileError::InvalidInput(message));
    }
    if let Some(Attachment { path, .. }) = catalog.attachments.list_within(path).next() {
        return Err(FileError::InvalidInput(format!("the shared folder {path} cannot be replaced; remove it first")));
    }
    let is_file = |path: &VaultPath| catalog.get_current(path).is_some() && !catalog.is_directory(path);
    match path.list_ancestors().skip(1).find(is_file) {
        Some(file) => Err(FileError::InvalidInput(format!("{file} is not a directory, so it cannot contain {path}"))),
        None => Ok(()),
    }
}

/// Lists the chunks of `items` that no write may name, such as those in the records that `rm` has kept.
fn list_closed_chunks(catalog: &Catalog, items: &[Item]) -> Result<Vec<(Digest, ChunkLocation)>> {
    let mut chunks = BTreeMap::new();
    for item in items {
        for hash in item.node.chunks().iter().filter(|hash| !catalog.chunks.is_reusable(hash)) {
            let to_error = || FileError::ContentDeleted { path: item.path.clone(), version: item.version };
            let location = catalog.chunks.get_location(hash).ok_or_else(to_error)?;
            chunks.insert((location.pack, location.offset), (*hash, location));
        }
    }
    Ok(chunks.into_values().collect())
}
