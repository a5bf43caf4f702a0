//! Renames and copies trees inside the bucket, and creates directories. Each is one record, and moves no contents.

use std::collections::BTreeMap;

use bucketlog_proof::Digest;

use super::catalog::{Catalog, ChunkLocation};
use super::commit::{Change, Outcome};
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

impl Vault {
    /// Gives the file or directory `source` the path `destination`, which must not exist. Missing ancestors are created.
    ///
    /// The history continues under the new path. This device's queued edits of the tree are saved first.
    pub async fn rename_tree(&self, source: &VaultPath, destination: &VaultPath) -> Result<MoveReport> {
        check_disjoint(source, destination)?;
        self.flush_tree(source).await?;
        self.refresh().await?;
        let hooks = self.0.removal_hooks.get();
        if let Some(hooks) = hooks {
            hooks.prepare_removal(self, source).await?;
        }
        let report = self.transfer_tree(source, destination, true).await?;
        if let Some(hooks) = hooks {
            hooks.finish_removal(self, source).await;
        }
        Ok(report)
    }

    /// Like [`Self::rename_tree`], but `source` stays and the copy has no history. The two share their chunks.
    pub async fn copy_tree(&self, source: &VaultPath, destination: &VaultPath) -> Result<MoveReport> {
        check_disjoint(source, destination)?;
        self.refresh().await?;
        self.transfer_tree(source, destination, false).await
    }

    /// Creates the empty directory `path`, which must not exist, and its missing ancestors. Returns its version number.
    pub async fn create_directory(&self, path: &VaultPath) -> Result<u64> {
        self.refresh().await?;
        check_destination(&self.0.state.read().catalog, path)?;
        let node = Node { content: Content::Directory, mode: NEW_DIRECTORY_MODE, modified: Timestamp::now() };
        let (change, id) = (Change::Write { path: path.clone(), base: None, node }, self.lock_next_edit(path).await);
        let mut commit = self.commit_whole(Vec::new(), vec![change], *id).await?;
        Ok(commit.outcomes.remove(0).into_result()?.expect("a write is never outdated"))
    }

    async fn transfer_tree(&self, source: &VaultPath, destination: &VaultPath, is_rename: bool) -> Result<MoveReport> {
        let id = self.lock_next_edit(source).await;
        let report = retry_after_collection(|| self.commit_tree(source, destination, is_rename, *id)).await?;
        self.cache_saved_write().await;
        self.store_snapshot_if_due().await;
        Ok(report)
    }

    /// Makes one attempt.
    async fn commit_tree(
        &self,
        source: &VaultPath,
        destination: &VaultPath,
        is_rename: bool,
        id: EditId,
    ) -> Result<MoveReport> {
        if let Some(applied) = self.0.find_applied_edit(id) {
            let path_count = self.0.state.read().catalog.list_tree(destination, None).map_or(0, |items| items.len());
            return Ok(MoveReport { version: applied.sequence, path_count, ..MoveReport::default() });
        }
        let (items, closed_chunks) = {
            let catalog = &self.0.state.read().catalog;
            let items = catalog.list_tree(source, None)?;
            check_destination(catalog, destination)?;
            let closed_chunks = list_closed_chunks(catalog, &items)?;
            (items, closed_chunks)
        };
        let mut operations = Vec::new();
        if !closed_chunks.is_empty() {
            let groups = group_chunks(closed_chunks.into_iter(), |chunk| chunk.1.length as usize);
            let upload = self.upload_packs(groups.map(|group| self.clone().copy_chunks(group))).await?;
            upload.refusal.map_or(Ok(()), |refusal| Err(FileError::clone(&refusal)))?;
            operations = upload.operations;
        }
        let removed = if is_rename { &items[..] } else { &[] };
        let to_removal = |item: &Item| Change::Remove { path: item.path.clone(), base: item.version };
        let mut changes = Vec::from_iter(removed.iter().rev().map(to_removal));
        for item in &items {
            let path = item.path.rebase(source, destination)?;
            let rename = is_rename.then(|| Operation::Rename { source: item.path.clone(), destination: path.clone() });
            operations.extend(rename);
            changes.push(Change::Write { path, base: None, node: Node::clone(&item.node) });
        }
        let commit = self.commit_whole(operations, changes, id).await?;
        let outcomes = removed.iter().rev().zip(&commit.outcomes);
        let kept = outcomes.filter(|(_, outcome)| matches!(outcome, Outcome::Outdated));
        let kept = kept.map(|(item, _)| item.path.clone()).rev().collect();
        let version = commit.outcomes[removed.len()].clone().into_result()?.expect("a write is never outdated");
        Ok(MoveReport { version, path_count: items.len(), kept, conflicts: commit.conflicts })
    }
}

fn check_disjoint(source: &VaultPath, destination: &VaultPath) -> Result<()> {
    match destination.is_within(source) {
        true => Err(FileError::InvalidInput(format!("the destination {destination} is {source} or inside it"))),
        false => Ok(()),
    }
}

fn check_destination(catalog: &Catalog, path: &VaultPath) -> Result<()> {
    if let Some(attachment) = catalog.attachments.find_enclosing(path).filter(|attachment| attachment.path != *path) {
        return Err(FileError::Attached { path: attachment.path.clone() });
    }
    if path.is_root() || catalog.get_current(path).is_some() {
        let message = format!("{path} already exists; choose another path, or remove it first");
        return Err(FileError::InvalidInput(message));
    }
    match path.list_ancestors().find(|path| catalog.get_current(path).is_some() && !catalog.is_directory(path)) {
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
