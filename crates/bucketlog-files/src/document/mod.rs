//! Documents that an editor opens from the cache and saves without the network.
//!
//! An edit belongs to the file that its editor opened, not to a path. [`resolution`] finds that file, [`listing`] shows the
//! queue without a request, and [`flush`] saves it.

mod departure;
mod flush;
mod listing;
mod prefetch;
mod resolution;

use bucketlog_proof::random::generate_u64;
use bytes::Bytes;

pub(crate) use self::flush::FlushSuspension;
pub(crate) use self::listing::EditPaths;
pub use self::prefetch::Prefetcher;
use super::error::{FileError, Result, retry_after_collection};
use super::queue::{EditorState, Queue, QueuedEdit};
use super::vault::Shared;
use super::{Conflict, ContentId, EditId, Location, Namespace, Presence, Timestamp, Vault, VaultPath};

/// A file in one editor. It keeps the base of its edits, so reading the file elsewhere never hides a conflict.
pub struct Document {
    vault: Vault,
    edit: QueuedEdit,
}

/// How far the last edit of a file has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SaveState {
    /// It is only in this device's queue.
    Unsaved,
    /// It is still queued, and this handle has a primary's receipt, which is a signed promise to save it within 30 s.
    Acknowledged,
    /// A verified checkpoint includes it.
    Saved,
}

/// What [`Vault::flush_queue`] did with one edit.
#[derive(Debug)]
pub struct FlushedEdit {
    /// The edited file.
    pub path: VaultPath,
    /// The conflicts that the saved edit caused. After an error, it stays in the queue.
    pub result: Result<Vec<Conflict>>,
}

impl Document {
    /// Returns the contents as of the last edit, or `None` if the file does not exist.
    pub fn contents(&self) -> Option<&Bytes> {
        self.edit.contents.as_ref()
    }

    /// Returns the ID that [`Vault::list_documents`] has for these contents.
    pub fn get_content_id(&self) -> Option<ContentId> {
        self.edit.get_content_id()
    }

    /// Replaces the contents. On return the edit is durable on this device, and [`Vault::flush_queue`] saves it.
    pub async fn queue_contents(&mut self, contents: impl Into<Bytes>) -> Result<()> {
        self.queue_edit(Some(contents.into())).await
    }

    /// Like [`Self::queue_contents`], but removes the file unless another editor has given it other contents.
    pub async fn queue_removal(&mut self) -> Result<()> {
        self.queue_edit(None).await
    }

    async fn queue_edit(&mut self, contents: Option<Bytes>) -> Result<()> {
        let queue = self.vault.0.get_queue()?;
        self.edit.id.index += 1;
        // The stored state expires, and the document may stay open for longer.
        queue.update_state(&mut self.edit).await?;
        let origin = self.edit.origin.or(Some((self.vault.0.bucket, self.vault.0.get_verified_size())));
        let removed = contents.is_none().then(|| self.get_content_id().or(self.edit.removed)).flatten();
        let edit = QueuedEdit { contents, modified: Timestamp::now(), origin, removed, ..self.edit.clone() };
        self.edit = queue.store_edit(edit).await?;
        Ok(())
    }
}

impl Vault {
    /// Opens the regular file `path`, which need not exist, as of the last [`Self::refresh`] and the queued edits.
    ///
    /// It sends a request only if the contents are not cached, or the cache is new or damaged.
    pub async fn open_document(&self, path: &VaultPath) -> Result<Document> {
        match self.open_queued_document(path, None).await? {
            Some(document) => Ok(document),
            None => self.open_saved_document(path).await,
        }
    }

    /// Starts a file that the user believes to be new. If `path` exists when it is saved, that is a conflict.
    pub fn create_document(&self, path: &VaultPath) -> Document {
        let edit = QueuedEdit {
            id: EditId { editor: generate_u64(), index: 0 },
            path: self.0.to_outer_path(path),
            base: None,
            depth: 0,
            modified: Timestamp::now(),
            contents: None,
            origin: None,
            removed: None,
            has_version_2_attempt: false,
            has_earlier_format: false,
            state: self.0.locate_new_file(path).map(|location| self.0.open_editor(location, None)),
        };
        Document { vault: self.clone(), edit }
    }

    /// Continues the last queued edit of the file `path`, if it has one.
    pub(crate) async fn open_queued_document(
        &self,
        path: &VaultPath,
        namespace: Option<&Namespace>,
    ) -> Result<Option<Document>> {
        let queued = self.locate_path_edits(path, namespace).await?;
        let is_of_path = |key: &str| {
            self.0.queue.as_ref().is_some_and(|queue| queue.is_key_of_path(key, &self.0.to_outer_path(path)))
        };
        if let Some((_, error)) = queued.damaged.into_iter().find(|(key, _)| is_of_path(key)) {
            return Err(error);
        }
        let Some(last) = queued.edits.into_iter().rfind(|located| located.path == *path) else { return Ok(None) };
        let (base, mut document) = (last.edit.get_content_id(), self.create_document(path));
        let state = last.location.map(|location| {
            // The editor of a removed file starts a new one.
            let is_new = base.is_none() && location.presence == Presence::Stored;
            let presence = if is_new { Presence::New } else { location.presence };
            let location = Location { presence, ..location };
            let mut state = self.0.open_editor(location, base);
            if let Some(earlier) = &last.edit.state {
                state.open_time = earlier.open_time;
                // The cache could not resolve the edit, so the location may be from before an import.
                if earlier.location == state.location {
                    state.anchor.clone_from(&earlier.anchor);
                }
            }
            let removal = last.removal.filter(|_| base.is_some());
            state.own_location = last.own_location.filter(|_| base.is_some());
            EditorState { is_base_pending: base.is_some(), predecessor: Some(last.key), removal, ..state }
        });
        let QueuedEdit { contents, origin, depth, .. } = last.edit;
        document.edit = QueuedEdit { base, contents, origin, depth: depth.saturating_add(1), state, ..document.edit };
        Ok(Some(document))
    }

    /// Like [`Self::open_document`], but ignores the queue.
    pub(crate) async fn open_saved_document(&self, path: &VaultPath) -> Result<Document> {
        retry_after_collection(|| self.read_cached_file(path)).await
    }

    async fn read_cached_file(&self, path: &VaultPath) -> Result<Document> {
        self.update_catalog().await?;
        let mut document = self.create_document(path);
        let Some(item) = self.get_item(path) else {
            return if path.is_root() { Err(super::contents::reject_type(path)) } else { Ok(document) };
        };
        let mut contents = Vec::new();
        match self.copy_contents(&item, &mut contents).await {
            Err(FileError::ContentDeleted { .. }) if self.get_item(path).as_ref() != Some(&item) => {
                return Err(FileError::ConcurrentCollection);
            }
            result => result?,
        }
        let edit = &mut document.edit;
        (edit.contents, edit.base) = (Some(contents.into()), Some(item.node.content.compute_id()));
        let location =
            Location { share: self.0.get_share(), path: item.path, version: item.version, presence: Presence::Stored };
        edit.state = edit.state.take().map(|_| self.0.open_editor(location, edit.base));
        Ok(document)
    }
}

impl Shared {
    /// Records a receipt for the record of `id`, if that is a queued edit.
    pub(super) fn acknowledge_edit(&self, id: EditId) {
        self.flushed_edits.send_if_modified(|edits| edits.get_mut(&id).map(|flag| *flag = true).is_some());
    }

    fn get_queue(&self) -> Result<&Queue> {
        let message = "queued edits need a bucket, and VaultOptions::store or state_directory";
        self.queue.as_ref().ok_or_else(|| FileError::InvalidInput(message.to_owned()))
    }

    /// Returns the [`Location::share`] of this bucket's files.
    fn get_share(&self) -> Option<bucketlog_proof::BucketId> {
        Some(self.queue.as_ref()?.scope.as_ref()?.id)
    }

    pub(crate) fn to_outer_path(&self, path: &VaultPath) -> VaultPath {
        let scope = self.queue.as_ref().and_then(|queue| queue.scope.as_ref());
        scope.map_or_else(|| path.clone(), |scope| path.add_prefix(&scope.path))
    }
}
