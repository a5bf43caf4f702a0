//! Fills the bucket of an unfinished share. Its members will read all that it holds, so it is attached only while it holds
//! nothing but the directory's current files.
//!
//! Several devices may do this at once. Each reads the bucket first and the vault second, and its record has no effect
//! if another entry has followed that read. So no record that was planned before `Attach` applies after it.

use std::collections::HashMap;
use std::time::Duration;

use bucketlog_proof::{BucketId, Digest};
use bucketlog_runtime::time::sleep;

use super::copy::{Tree, capture_tree, list_changes, to_operations};
use super::creation::{MAX_ATTEMPTS, check_location};
use super::{Mount, Namespace};
use crate::catalog::{AttachmentChange, Catalog};
use crate::commit::MAX_RECORD_CHANGES;
use crate::error::{FileError, Result};
use crate::record::Operation;
use crate::{Attachment, GarbageOptions, GarbageReport, Vault, VaultPath};

/// After a record without effect, the next one waits until no device has appended to the bucket for this time.
const IDLE_DURATION: Duration = Duration::from_millis(250);

/// The directory of an unfinished share, as the vault has it.
#[derive(PartialEq, Eq)]
struct Source {
    tree: Tree,
    tree_hash: Digest,
}

/// One attempt to make a bucket equal to `source`.
struct Staging<'a> {
    namespace: &'a Namespace,
    mount: &'a Mount,
    source: Source,
    /// True once this attempt has appended a record with an effect.
    has_saved_record: bool,
    /// True if the bucket may have entries with other names or contents than those of `source`.
    needs_collection: bool,
}

impl Namespace {
    /// Makes the share equal to the vault's directory, and attaches it. Returns `None` if either has changed meanwhile.
    pub(super) async fn move_files(&self, mount: Mount) -> Result<Option<Attachment>> {
        let (vault, share, path, root) = (self.vault(), &mount.vault, mount.get_root(), VaultPath::default());
        let Some(mut staging) = Staging::start(self, &mount).await? else { return self.find_attached_share(&mount) };
        check_location(&vault.0.state.read().catalog, &path)?;
        staging.source.tree.get(&root).ok_or_else(|| FileError::NotFound { path: root.clone() })?;
        let changes = list_changes(&root, &share.capture_tree(&root), &staging.source.tree)?;
        // The next attempt reuses the packs.
        let index = share.copy_missing_chunks(vault, &changes).await?;
        let has_uploaded = !index.is_empty();
        if has_uploaded {
            share.append_record(index).await?;
        }
        let mut is_current = staging.commit_changes(true).await?;
        if is_current && (staging.needs_collection || share.has_unfinished_packs().await?) {
            if collect_unfinished(share).await?.lacks_quota {
                return Err(FileError::InvalidInput(format!(
                    "the bucket of {path} has no room to delete the files that have left it; raise its quota with \
                     `bucketlog fund`, and repeat the command"
                )));
            }
            is_current = staging.commit_changes(true).await?;
        }
        if is_current {
            share.cache_saved_write().await;
            self.attach_copy(&mount, &staging.source).await?;
        }
        let attachment = self.find_attached_share(&mount)?;
        // Another device has attached the bucket, possibly without some of the files that this one has uploaded.
        let is_same_share = attachment.as_ref().is_some_and(|other| other.share.get_id() == get_share_id(&mount));
        if !is_current && is_same_share && (has_uploaded || staging.needs_collection) {
            collect_unfinished(share).await?;
        }
        Ok(attachment)
    }

    /// Attaches the bucket of `mount`, which has the files of `source`, unless the vault's directory has other versions.
    ///
    /// Replay compares only the contents. If a file leaves and returns, another device may remove its copy in between.
    async fn attach_copy(&self, mount: &Mount, source: &Source) -> Result<()> {
        let (vault, id, path) = (self.vault(), get_share_id(mount), mount.get_root());
        let change = AttachmentChange::Attach { id, path, tree_hash: source.tree_hash };
        for attempt in 1..=MAX_ATTEMPTS {
            vault.confirm_key().await?;
            vault.refresh().await?;
            let log_size = {
                let state = vault.0.state.read();
                if find_source(&state.catalog, mount).as_ref() != Some(source) {
                    break;
                }
                // The last attempt has no condition, so that another device's upload cannot block it.
                (attempt < MAX_ATTEMPTS).then_some(state.log_size)
            };
            let operations = vec![Operation::ChangeAttachment(change.clone())];
            if let (number, Some(outcome)) = vault.append_record_at(operations, log_size).await? {
                vault.cache_saved_write().await;
                if log_size.is_none() && outcome.rejected_indexes.is_empty() {
                    self.copy_returned_files(mount, source, number).await?;
                }
                break;
            }
        }
        Ok(())
    }

    /// Copies the files of `source` that got another version before the `Attach` record `number`, and that the folder lacks.
    async fn copy_returned_files(&self, mount: &Mount, source: &Source, number: u64) -> Result<()> {
        let (vault, share, root) = (self.vault(), &mount.vault, VaultPath::default());
        share.refresh().await?;
        let (current, mut returned) = (share.capture_tree(&root), source.tree.clone());
        returned.retain(|path, item| {
            let catalog = &vault.0.state.read().catalog;
            let mut versions = catalog.get_versions(&mount.to_outer_path(path)).iter();
            versions.any(|version| item.version < version.number && version.number < number)
                && current.get(path).is_none_or(|copy| copy.node.content != item.node.content)
        });
        share.mirror_tree(&root, &Tree::new(), vault, &returned).await.map(drop)
    }

    /// Deletes from the bucket of the unfinished share `attachment` all contents that its directory no longer has.
    pub(super) async fn prune_share(&self, attachment: &Attachment) -> Result<GarbageReport> {
        let prune_bucket = |mount: Mount| async move {
            for _ in 0..MAX_ATTEMPTS {
                let Some(mut staging) = Staging::start(self, &mount).await? else { break };
                if !staging.needs_collection && !mount.vault.has_unfinished_packs().await? {
                    break;
                } else if staging.commit_changes(false).await? {
                    return collect_unfinished(&mount.vault).await;
                }
            }
            Ok(GarbageReport::default())
        };
        if self.has_members(attachment).await? {
            return Ok(GarbageReport::default());
        }
        match self.run_in_share(attachment, prune_bucket).await {
            // The bucket is not created yet, or is deleted.
            Err(FileError::ShareEnded { .. }) => Ok(GarbageReport::default()),
            result => result,
        }
    }

    /// Like [`find_source`], in the fresh vault.
    async fn fetch_source(&self, mount: &Mount) -> Result<Option<Source>> {
        self.vault().refresh().await?;
        Ok(find_source(&self.vault().0.state.read().catalog, mount))
    }

    /// Returns the share of `mount` if it is attached, or else the one in its place. Fails if the share is cancelled.
    fn find_attached_share(&self, mount: &Mount) -> Result<Option<Attachment>> {
        let (path, id) = (mount.get_root(), get_share_id(mount));
        let own = self.vault().0.state.read().catalog.attachments.get_share(&id).cloned();
        let other = self.find_attachment(&path).filter(|other| other.path == path);
        match own.clone().filter(|own| own.number.is_some()).or(other) {
            Some(attachment) => self.check_ownership(attachment).map(Some),
            None => own.map(|_| None).ok_or(FileError::NotFound { path: VaultPath::default() }),
        }
    }
}

impl<'a> Staging<'a> {
    async fn start(namespace: &'a Namespace, mount: &'a Mount) -> Result<Option<Self>> {
        mount.vault.refresh_history().await?;
        let needs_collection = {
            let state = mount.vault.0.state.read();
            state.has_changes || state.catalog.walk_tree(&VaultPath::default()).next().is_some()
        };
        let source = namespace.fetch_source(mount).await?;
        Ok(source.map(|source| Self { namespace, mount, source, has_saved_record: false, needs_collection }))
    }

    /// Removes the files that the source lacks, with `writes_files` adds the others, and discards all old versions.
    ///
    /// Returns false if the source has changed. Otherwise it has saved a record, which ends those that are in flight.
    async fn commit_changes(&mut self, writes_files: bool) -> Result<bool> {
        let share = &self.mount.vault;
        for _ in 0..MAX_ATTEMPTS + 2 * self.source.tree.len() / MAX_RECORD_CHANGES {
            share.confirm_key().await?;
            share.refresh().await?;
            let (log_size, operations) = {
                let state = share.0.state.read();
                (state.log_size, self.list_operations(&state.catalog, writes_files))
            };
            if self.namespace.fetch_source(self.mount).await?.as_ref() != Some(&self.source) {
                return Ok(false);
            }
            let mut operations = operations?;
            if operations.is_empty() && self.has_saved_record {
                share.store_snapshot_if_due().await;
                return Ok(true);
            }
            operations.push(Operation::DiscardVersions { path: VaultPath::default(), log_size, keep_count: 0 });
            let (_, outcome) = share.append_record_at(operations, Some(log_size)).await?;
            self.has_saved_record |= outcome.is_some();
            // Another device may have copied another state since the start.
            self.needs_collection |= share.0.state.read().catalog.find_last_discarded_version().is_some();
            if outcome.is_none() {
                self.needs_collection = true;
                self.wait_until_idle().await?;
            }
        }
        Ok(false)
    }

    /// Lists the next changes of the bucket's `catalog`, or else the discards of its old versions.
    fn list_operations(&self, catalog: &Catalog, writes_files: bool) -> Result<Vec<Operation>> {
        let (root, source) = (VaultPath::default(), &self.source.tree);
        let (current, mut remaining) = (capture_tree(catalog, &root), Tree::new());
        if !writes_files {
            remaining.clone_from(&current);
            remaining
                .retain(|path, item| source.get(path).is_some_and(|other| other.node.content == item.node.content));
        }
        let mut changes = list_changes(&root, &current, if writes_files { source } else { &remaining })?;
        changes.truncate(MAX_RECORD_CHANGES);
        if !changes.is_empty() {
            return to_operations(catalog, &changes, &HashMap::new());
        }
        let discards = catalog.walk_tree(&root).flat_map(|(path, versions)| {
            let old_versions = versions[..versions.len() - 1].iter().filter(|version| version.node().is_some());
            old_versions.map(|version| Operation::DiscardVersion { path: path.clone(), number: version.number })
        });
        Ok(discards.take(MAX_RECORD_CHANGES).collect())
    }

    /// Returns once the other devices' uploads have paused, or the share is no longer unfinished.
    async fn wait_until_idle(&self) -> Result<()> {
        let share = &self.mount.vault;
        loop {
            let log_size = share.0.state.read().log_size;
            sleep(IDLE_DURATION.mul_f64(rand::random_range(1.0..2.0))).await;
            if share.refresh().await? == log_size || self.namespace.fetch_source(self.mount).await?.is_none() {
                return Ok(());
            }
        }
    }
}

/// Returns `None` if the share of `mount` is attached or cancelled, or another one is attached in its place.
fn find_source(catalog: &Catalog, mount: &Mount) -> Option<Source> {
    let path = mount.get_root();
    let is_pending = catalog.attachments.get_share(&get_share_id(mount)).is_some_and(|item| item.number.is_none())
        && catalog.attachments.find_enclosing(&path).is_none_or(|other| other.path != path);
    is_pending.then(|| Source { tree: capture_tree(catalog, &path), tree_hash: catalog.hash_descendants(&path) })
}

fn get_share_id(mount: &Mount) -> BucketId {
    mount.attachment.as_ref().expect("the mount is a share's").share.get_id()
}

/// Deletes all that no version uses. An upload that is still running then repeats its packs.
async fn collect_unfinished(share: &Vault) -> Result<GarbageReport> {
    Box::pin(share.collect_garbage(&GarbageOptions { includes_unfinished: true, ..GarbageOptions::default() })).await
}
