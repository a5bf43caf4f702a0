//! Documents and their queued edits.
//!
//! The device has one queue for the vault and its shared folders. Each edit is assigned to the bucket of its file.

use std::collections::{BTreeMap, BTreeSet};

use bucketlog_client::ErrorKind;
use futures::future::{FutureExt, try_join_all};

use super::{Mount, Namespace};
use crate::error::{FileError, Result};
use crate::{Attachment, ContentId, Document, FlushedEdit, SaveState, VaultPath};

/// The content ID and the state of each path. A queued removal has no content ID.
type DocumentStates = BTreeMap<VaultPath, (Option<ContentId>, SaveState)>;

impl Namespace {
    /// Like [`crate::Vault::open_document`].
    pub async fn open_document(&self, path: &VaultPath) -> Result<Document> {
        if let Some(document) = self.vault().open_queued_document(path, Some(self)).boxed().await? {
            return Ok(document);
        }
        let open_document =
            |mount: Mount| async move { mount.vault.open_saved_document(&mount.to_inner_path(path)).await };
        // The cache may have a later state than this process.
        self.vault().update_catalog().await?;
        if self.find_attachment(path).is_none() {
            let result = self.vault().open_saved_document(path).await;
            if self.find_attachment(path).is_none() {
                return result;
            }
        }
        match self.find_attachment(path) {
            Some(attachment) => self.run_in_share(&attachment, open_document).await,
            None => self.vault().open_saved_document(path).await,
        }
    }

    /// Like [`crate::Vault::create_document`].
    pub fn create_document(&self, path: &VaultPath) -> Document {
        match self.find_attachment(path).and_then(|attachment| self.find_open_share(&attachment)) {
            Some(mount) => mount.vault.create_document(&mount.to_inner_path(path)),
            None => self.vault().create_document(path),
        }
    }

    /// Like [`crate::Vault::list_document_states`]. It omits a shared folder only if the user's access has ended.
    pub async fn list_document_states(&self, root: &VaultPath) -> Result<DocumentStates> {
        // An edit leaves the queue after it has reached the cache, so this order misses none.
        let queued = self.list_queued_documents(root).await?;
        let mut documents = self.vault().list_saved_states(root).await?;
        let enclosing = self.find_attachment(root);
        let attachments = enclosing.map_or_else(|| self.list_attachments(root), |attachment| vec![attachment]);
        let list_states = |mount: Mount| async move {
            let is_inside = root.is_within(&mount.get_root());
            let inner_root = if is_inside { mount.to_inner_path(root) } else { VaultPath::default() };
            let states = mount.vault.list_saved_states(&inner_root).await?;
            Ok(Vec::from_iter(states.into_iter().map(|(path, state)| (mount.to_outer_path(&path), state))))
        };
        let shared = self.run_in_shares(attachments, list_states).await.into_result()?;
        documents.extend(shared.into_iter().flatten().chain(queued));
        Ok(documents)
    }

    /// Like [`Self::list_document_states`], for the files that have a queued edit. It needs no bucket.
    pub async fn list_queued_documents(&self, root: &VaultPath) -> Result<DocumentStates> {
        self.vault().list_queued_states(root, Some(self)).boxed().await
    }

    /// Like [`crate::Vault::discard_queued_edits`].
    pub async fn discard_queued_edits(&self, path: &VaultPath) -> Result<()> {
        self.vault().discard_edits(path, Some(self)).boxed().await
    }

    /// Evicts half of the cached contents of the open buckets. Returns false if that has freed nothing.
    #[doc(hidden)]
    pub async fn shrink_caches(&self) -> bool {
        let mut has_shrunk = false;
        for mount in Vec::from_iter(self.list_open_shares().into_iter().chain([self.get_root_mount()])) {
            has_shrunk |= mount.vault.shrink_cache().await;
        }
        has_shrunk
    }

    /// Like [`crate::Vault::flush_queue`]. The edits of a shared folder that cannot be reached fail alone.
    pub async fn flush_queue(&self) -> Result<Vec<FlushedEdit>> {
        let mut flushed = Vec::new();
        loop {
            let reassignments = self.vault().0.queue.as_ref().map(|queue| queue.reassignments.subscribe());
            flushed.extend(self.vault().flush_queue().await?);
            let attachments = self.list_attachments(&VaultPath::default());
            let results = try_join_all(attachments.iter().map(|attachment| self.flush_share(attachment))).await?;
            flushed.extend(results.into_iter().flatten());
            if !reassignments.is_some_and(|receiver| receiver.has_changed().is_ok_and(|has_changed| has_changed)) {
                return Ok(flushed);
            }
            // The next round attempts the failed edits again.
            flushed.retain(|edit| edit.result.is_ok());
        }
    }

    /// Saves the edits whose file has entered the trees `roots` from another bucket, which a handle's own flush misses.
    ///
    /// It fails only after an outage, because an edit of a folder that has ended must not block a removal.
    pub(super) async fn flush_moved_edits(&self, roots: &[&VaultPath]) -> Result<()> {
        if !self.vault().has_stored_moves().await? {
            return Ok(());
        }
        let is_outage =
            |error: &FileError| matches!(error, FileError::Client(error) if error.kind() == ErrorKind::Unavailable);
        let (mut moved_keys, mut previous, mut flushed) = (BTreeSet::new(), Vec::new(), Vec::new());
        loop {
            let mut assignments = self.vault().list_assignments(roots, self).boxed().await?;
            moved_keys.extend(assignments.iter().filter(|(_, _, has_left)| *has_left).map(|(key, ..)| key.clone()));
            assignments.retain(|(key, ..)| moved_keys.contains(key));
            if assignments == previous {
                break;
            }
            // This round attempts the failed edits again.
            flushed.clear();
            for share in BTreeSet::from_iter(assignments.iter().map(|(_, share, _)| *share)) {
                let attachments = self.list_attachments(&VaultPath::default());
                flushed.extend(match attachments.iter().find(|attachment| Some(attachment.share.get_id()) == share) {
                    Some(attachment) => self.flush_share(attachment).boxed().await?,
                    None => self.vault().flush_queue().boxed().await?,
                });
            }
            previous = assignments;
        }
        let flushed = flushed.into_iter().filter(|edit| roots.iter().any(|root| edit.path.is_within(root)));
        flushed.filter_map(|edit| edit.result.err()).find(is_outage).map_or(Ok(()), Err)
    }

    /// Saves the queued edits of one shared folder, which [`crate::Vault::flush_queue`] leaves in the queue.
    pub async fn flush_share(&self, attachment: &Attachment) -> Result<Vec<FlushedEdit>> {
        let id = attachment.share.get_id();
        if self.vault().list_share_edits(id, None).await?.is_empty() {
            return Ok(Vec::new());
        }
        match self.run_in_share(attachment, flush_mount).await {
            Ok(flushed) => Ok(flushed),
            Err(error) => {
                let has_ended = matches!(error, FileError::ShareEnded { .. });
                self.vault().release_moved_edits(attachment, self, has_ended).boxed().await?;
                let paths = self.vault().list_share_edits(id, Some(self)).boxed().await?.into_iter();
                Ok(paths.map(|path| FlushedEdit { path, result: Err(error.clone()) }).collect())
            }
        }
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
