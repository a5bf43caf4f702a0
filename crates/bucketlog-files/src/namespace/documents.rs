//! Documents and their queued edits.
//!
//! The device has one queue, whose paths are those of the namespace. An edit is saved in whichever bucket holds its path
//! by then, so none is stranded if a folder is shared, moved or left while the device is offline.

use std::collections::BTreeMap;

use futures::future::try_join_all;

use super::{Mount, Namespace};
use crate::error::{FileError, Result};
use crate::{Attachment, ContentId, Document, FlushedEdit, SaveState, VaultPath};

impl Namespace {
    /// Like [`crate::Vault::open_document`].
    pub async fn open_document(&self, path: &VaultPath) -> Result<Document> {
        let open_document = |mount: Mount| async move { mount.vault.open_document(&mount.to_inner_path(path)).await };
        if self.find_attachment(path).is_none() {
            let result = self.vault().open_document(path).await;
            // The cache may have had a later state than this process.
            if self.find_attachment(path).is_none() {
                return result;
            }
        }
        match self.find_attachment(path) {
            Some(attachment) => self.run_in_share(&attachment, open_document).await,
            None => self.vault().open_document(path).await,
        }
    }

    /// Like [`crate::Vault::list_document_states`]. It omits the saved files of a shared folder that this process has not
    /// opened and that the cache lacks, so it never waits for another bucket.
    pub async fn list_document_states(
        &self,
        root: &VaultPath,
    ) -> Result<BTreeMap<VaultPath, (Option<ContentId>, SaveState)>> {
        let mut documents = self.vault().list_document_states(root).await?;
        let enclosing = self.find_attachment(root);
        for attachment in enclosing.map_or_else(|| self.list_attachments(root), |attachment| vec![attachment]) {
            let Some(mount) = self.open_cached_share(&attachment).await else { continue };
            let inner_root =
                if root.is_within(&attachment.path) { mount.to_inner_path(root) } else { VaultPath::default() };
            let states = mount.vault.list_document_states(&inner_root).await?;
            // An edit may have been saved since the first listing.
            documents.retain(|path, _| !path.is_within(&attachment.path));
            documents.extend(states.into_iter().map(|(path, state)| (mount.to_outer_path(&path), state)));
        }
        Ok(documents)
    }

    /// Like [`crate::Vault::flush_queue`]. The edits of a shared folder that cannot be reached fail alone.
    pub async fn flush_queue(&self) -> Result<Vec<FlushedEdit>> {
        let mut flushed = self.vault().flush_queue().await?;
        let attachments = self.list_attachments(&VaultPath::default());
        let results = try_join_all(attachments.iter().map(|attachment| self.flush_share(attachment))).await?;
        flushed.extend(results.into_iter().flatten());
        Ok(flushed)
    }

    /// Saves the queued edits of one shared folder, which [`crate::Vault::flush_queue`] leaves in the queue.
    pub async fn flush_share(&self, attachment: &Attachment) -> Result<Vec<FlushedEdit>> {
        let mut paths = self.vault().list_queued_paths().await?;
        paths.retain(|path| path.is_within(&attachment.path));
        if paths.is_empty() {
            return Ok(Vec::new());
        }
        let fail_edits =
            |error: FileError| paths.into_iter().map(|path| FlushedEdit { path, result: Err(error.clone()) }).collect();
        Ok(self.run_in_share(attachment, flush_mount).await.unwrap_or_else(fail_edits))
    }
}

/// A failure that a new bucket or key may end is the whole call's.
async fn flush_mount(mount: Mount) -> Result<Vec<FlushedEdit>> {
    let mut flushed = Vec::new();
    for FlushedEdit { path, result } in mount.vault.flush_queue().await? {
        let result = match result {
            Err(error) if error.is_unauthorized() || matches!(error, FileError::BucketReplaced { .. }) => {
                return Err(error);
            }
            Err(error) => Err(mount.to_outer_error(error)),
            Ok(conflicts) => Ok(conflicts.iter().map(|conflict| mount.to_outer_conflict(conflict)).collect()),
        };
        flushed.push(FlushedEdit { path: mount.to_outer_path(&path), result });
    }
    Ok(flushed)
}
