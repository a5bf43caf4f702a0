//! Two-way synchronization of a local directory. A pass first stores the local changes, and lets replay settle any
//! conflicts. It then makes the directory equal to the vault, except for files that have changed again.

mod state;

use std::collections::BTreeSet;
use std::fs::File;
use std::path::Path;

use self::state::{SyncState, SyncedItem, hash_node};
use super::catalog::Catalog;
use super::error::{FileError, IoContext, Result, retry_after_collection};
use super::local::{Fingerprint, LocalItem, LocalTree, Overwrite, PathMapping, remove_item};
use super::record::Operation;
use super::upload::ReadMode;
use super::{Conflict, Content, Item, Skipped, Timestamp, Vault, VaultPath, Version};

/// A file that changed this recently may change again without a new fingerprint, so the next pass reads it again.
const FINGERPRINT_RESOLUTION_SECONDS: u64 = 2;

/// What one [`Vault::sync_directory`] changed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SyncReport {
    /// Paths that were created or changed in the vault.
    pub uploaded: Vec<VaultPath>,
    /// Paths that were removed from the vault. Their history stays.
    pub removed_remotely: Vec<VaultPath>,
    /// Paths that were created or changed in the directory.
    pub downloaded: Vec<VaultPath>,
    /// Paths that were removed from the directory.
    pub removed_locally: Vec<VaultPath>,
    /// Paths that both sides had changed.
    pub conflicts: Vec<Conflict>,
    /// Local paths that were left as they are on both sides.
    pub skipped: Vec<Skipped>,
}

impl Vault {
    /// Exchanges the changes between `directory` and the vault's directory `remote` since their last synchronization.
    ///
    /// Concurrent edits keep both versions, and an edit wins over a removal. An empty or replaced `directory` is
    /// filled again and removes nothing. It needs [`super::VaultOptions::state_directory`].
    pub async fn sync_directory(&self, directory: &Path, remote: &VaultPath) -> Result<SyncReport> {
        retry_after_collection(|| self.run_sync_pass(directory, remote)).await
    }

    async fn run_sync_pass(&self, directory: &Path, remote: &VaultPath) -> Result<SyncReport> {
        let state_directory = self.0.options.state_directory.clone();
        let state_directory =
            state_directory.ok_or_else(|| FileError::InvalidInput("sync needs a state_directory".into()))?;
        let mapping = PathMapping::create_directory(directory, remote)?;
        let state_mapping = mapping.clone();
        let mut state = self.run_blocking(move |_| SyncState::load(&state_directory, &state_mapping)).await?;
        self.refresh().await?;
        if self.0.state.read().catalog.get_current(remote).is_some_and(|(_, node)| !node.is_directory()) {
            return Err(FileError::InvalidInput(format!(
                "{remote} is not a directory in the bucket; choose another name"
            )));
        }
        let scan_time = Timestamp::now();
        let mut tree = self.scan_tree(mapping).await?;
        tree.items.remove(remote);
        if tree.items.is_empty() {
            state.items.clear();
        }
        let mut pass = SyncPass { state, tree, scan_time, report: SyncReport::default() };
        self.push_changes(&mut pass).await?;
        let (mut pass, downloads) = self
            .run_blocking(move |shared| {
                pass.state.save()?;
                let (removals, downloads) = pass.plan_pull(&shared.state.read().catalog);
                pass.remove_local_items(removals)?;
                let downloads = pass.select_downloads(downloads);
                Ok::<_, FileError>((pass, downloads))
            })
            .await?;
        for index in self.restore_items(&pass.tree.mapping, downloads.clone()).await? {
            let Item { path, version, node } = &downloads[index].0;
            pass.state.items.insert(
                path.clone(),
                SyncedItem { version: Some(*version), digest: hash_node(node), fingerprint: None },
            );
            pass.report.downloaded.push(path.clone());
        }
        pass.report.downloaded.sort();
        pass.report.skipped = pass.tree.list_skipped();
        self.run_blocking(move |_| pass.finish()).await
    }

    async fn push_changes(&self, pass: &mut SyncPass) -> Result<()> {
        // Hashing comes first, so that a device without write access, or without changes, appends nothing.
        let suspects = pass.list_suspects();
        self.read_files(&mut pass.tree, &suspects, ReadMode::HashOnly).await?;
        let changed = pass.select_changes(suspects, &self.0.state.read().catalog);
        let lacks_content =
            |path: &&VaultPath| !self.0.state.read().catalog.chunks.has_content(&pass.tree.items[*path].node);
        let missing: Vec<VaultPath> = changed.iter().filter(lacks_content).cloned().collect();
        let mut operations = Vec::new();
        if !missing.is_empty() {
            let upload = self.read_files(&mut pass.tree, &missing, ReadMode::Upload).await?;
            upload.refusal.map_or(Ok(()), |refusal| Err(refusal.clone_refusal()))?;
            operations = upload.operations;
        }
        let changed: Vec<VaultPath> = changed.into_iter().filter(|path| pass.tree.items.contains_key(path)).collect();
        operations.extend(pass.plan_removals(&self.0.state.read().catalog));
        for path in &changed {
            let base = pass.state.items.get(path).and_then(|synced| synced.version);
            operations.push(Operation::Write { path: path.clone(), base, node: pass.tree.items[path].node.clone() });
        }
        (_, pass.report.conflicts) = self.append_operations(operations).await?;
        let catalog = &self.0.state.read().catalog;
        for path in &changed {
            let digest = hash_node(&pass.tree.items[path].node);
            let written = catalog.get_versions(path).iter().rfind(|version| has_digest(version, digest));
            pass.mark_synced(path, written.map(|version| version.number));
        }
        pass.report.removed_remotely.retain(|path| catalog.get_current(path).is_none());
        pass.report.uploaded = changed;
        Ok(())
    }
}

struct SyncPass {
    state: SyncState,
    /// The directory as the scan found it, without its root.
    tree: LocalTree,
    scan_time: Timestamp,
    report: SyncReport,
}

impl SyncPass {
    /// Lists the local items that may differ from the state.
    fn list_suspects(&self) -> Vec<VaultPath> {
        let is_suspect = |(path, item): &(&VaultPath, &LocalItem)| {
            self.state.items.get(*path).is_none_or(|synced| synced.fingerprint != Some(item.fingerprint))
        };
        self.tree.items.iter().filter(is_suspect).map(|(path, _)| path.clone()).collect()
    }

    /// Returns the `suspects` that the user changed, and marks the others as synced.
    fn select_changes(&mut self, mut suspects: Vec<VaultPath>, catalog: &Catalog) -> Vec<VaultPath> {
        suspects.retain(|path| {
            let Some(item) = self.tree.items.get(path) else { return false };
            let (digest, synced) = (hash_node(&item.node), self.state.items.get(path));
            let base = synced.and_then(|synced| synced.version);
            // A copy of a later version is no edit: `get` or an interrupted pass wrote it.
            let versions = catalog.get_current(path).map_or(&[][..], |_| catalog.get_versions(path));
            let mut later_versions = versions.iter().rev().take_while(|version| Some(version.number) > base);
            let version = match later_versions.find(|version| has_digest(version, digest)) {
                Some(version) => Some(version.number),
                None if synced.is_some_and(|synced| synced.digest == digest) => base,
                None => return true,
            };
            self.mark_synced(path, version);
            false
        });
        suspects
    }

    fn mark_synced(&mut self, path: &VaultPath, version: Option<u64>) {
        let item = &self.tree.items[path];
        let is_settled = |fingerprint: &Fingerprint| {
            !matches!(item.node.content, Content::File { .. })
                || fingerprint.changed.seconds.abs_diff(self.scan_time.seconds) > FINGERPRINT_RESOLUTION_SECONDS
        };
        let fingerprint = Some(item.fingerprint).filter(is_settled);
        self.state.items.insert(path.clone(), SyncedItem { version, digest: hash_node(&item.node), fingerprint });
    }

    /// Forgets the items that the user removed, and returns their removals from the vault, children first.
    fn plan_removals(&mut self, catalog: &Catalog) -> Vec<Operation> {
        let is_missing =
            |path: &VaultPath, _: &mut _| !self.tree.items.contains_key(path) && !self.tree.is_skipped(path);
        let mut removals = Vec::new();
        for (path, synced) in self.state.items.extract_if(.., is_missing) {
            if let Some((current, _)) =
                catalog.get_current(&path).filter(|current| Some(current.0.number) == synced.version)
            {
                self.report.removed_remotely.push(path.clone());
                removals.push(Operation::Remove { path, base: current.number });
            }
        }
        removals.reverse();
        removals
    }

    /// Returns the local items to remove, and the vault's items to download, both with parents first.
    ///
    /// Only a removal in the vault's history removes a local item. A vault that lacks the path never does.
    fn plan_pull(&mut self, catalog: &Catalog) -> (Vec<VaultPath>, Vec<Item>) {
        let (mut removals, mut downloads) = (Vec::new(), Vec::new());
        let root = &self.tree.mapping.remote;
        for (path, _) in catalog.walk_tree(root).filter(|(path, _)| *path != root && !self.tree.is_skipped(path)) {
            let local_node = self.tree.items.get(path).map(|item| &item.node);
            let Some((current, node)) = catalog.get_current(path) else {
                removals.extend(local_node.map(|_| path.clone()));
                continue;
            };
            let is_equal =
                |synced: &&mut SyncedItem| synced.version == Some(current.number) || synced.digest == hash_node(node);
            if let Some(synced) = self.state.items.get_mut(path).filter(is_equal) {
                synced.version = Some(current.number);
                continue;
            }
            if local_node.is_some_and(|local_node| local_node.is_directory() != node.is_directory()) {
                removals.push(path.clone());
            }
            downloads.push(Item { path: path.clone(), version: current.number, node: node.clone() });
        }
        (removals, downloads)
    }

    fn remove_local_items(&mut self, paths: Vec<VaultPath>) -> Result<()> {
        for path in paths.into_iter().rev() {
            let (item, local_path) = (&self.tree.items[&path], self.tree.mapping.to_local(&path));
            if remove_item(&local_path, &item.node, item.fingerprint).with_path(&local_path)? {
                self.tree.items.remove(&path);
                self.state.items.remove(&path);
                self.report.removed_locally.push(path);
            }
        }
        self.report.removed_locally.reverse();
        Ok(())
    }

    /// Makes the renames and removals durable before the state. Otherwise a power loss would undo them, and the next
    /// pass would store that as the user's change.
    fn finish(mut self) -> Result<SyncReport> {
        let changed_paths = self.report.downloaded.iter().chain(&self.report.removed_locally);
        for parent in changed_paths.filter_map(VaultPath::parent).collect::<BTreeSet<_>>() {
            let path = self.tree.mapping.to_local(&parent);
            if path.is_dir() {
                File::open(&path).and_then(|directory| directory.sync_all()).with_path(&path)?;
            }
        }
        self.state.save().map(|()| self.report)
    }

    /// Drops the downloads that a local item of the other type obstructs. That item has changed since the scan, so
    /// the next pass stores it.
    fn select_downloads(&self, downloads: Vec<Item>) -> Vec<(Item, Overwrite)> {
        let is_obstructed = |item: &Item| {
            item.path.list_ancestors().any(|path| {
                let needs_directory = path != item.path || item.node.is_directory();
                self.tree.items.get(&path).is_some_and(|local| local.node.is_directory() != needs_directory)
            })
        };
        let add_condition = |item: Item| {
            let fingerprint = self.tree.items.get(&item.path).map(|local| local.fingerprint);
            (item, Overwrite::IfUnchanged(fingerprint))
        };
        downloads.into_iter().filter(|item| !is_obstructed(item)).map(add_condition).collect()
    }
}

fn has_digest(version: &Version, digest: bucketlog_proof::Digest) -> bool {
    version.node().is_some_and(|node| hash_node(node) == digest)
}
