//! A file in one editor.

use std::sync::Arc;

use bucketlog_files::FileError;
use bucketlog_runtime::{spawn, unwrap_task};
use bucketlog_state::StateError;
use bytes::Bytes;
use tokio::sync::Mutex;

use crate::Result;
use crate::synchronizer::Synchronizer;

/// A file in one editor. If another editor changes the file meanwhile, both versions are kept.
pub struct Document {
    document: Arc<Mutex<bucketlog_files::Document>>,
    synchronizer: Arc<Synchronizer>,
}

impl Document {
    pub(crate) fn new(document: bucketlog_files::Document, synchronizer: Arc<Synchronizer>) -> Self {
        Self { document: Arc::new(document.into()), synchronizer }
    }

    /// Returns the contents as of this editor's last edit, or `None` if the file does not exist.
    pub async fn get_contents(&self) -> Option<Vec<u8>> {
        self.document.lock().await.contents().map(|contents| contents.to_vec())
    }

    /// Returns their [`crate::DocumentInfo::content_id`]. If the listing has another, the file has changed elsewhere.
    pub async fn get_content_id(&self) -> Option<String> {
        self.document.lock().await.get_content_id().map(|id| hex::encode(id.0))
    }

    /// Replaces the contents. On return the edit is durable on this device, and a session will save it.
    ///
    /// Overlapping calls apply in the order in which they start. A cancelled one applies completely or not at all.
    pub async fn set_contents(&self, contents: Vec<u8>) -> Result<()> {
        self.queue_edit(Some(contents.into())).await
    }

    /// Like [`Self::set_contents`], but removes the file unless another editor has changed it. Its history stays.
    pub async fn remove_file(&self) -> Result<()> {
        self.queue_edit(None).await
    }

    async fn queue_edit(&self, contents: Option<Bytes>) -> Result<()> {
        let (mut document, synchronizer) = (self.document.clone().lock_owned().await, self.synchronizer.clone());
        let queue_edit = async move {
            loop {
                let result = match contents.clone() {
                    Some(contents) => document.queue_contents(contents).await,
                    None => document.queue_removal().await,
                };
                let is_full = matches!(result, Err(FileError::Store(StateError::Full { .. })));
                if !is_full || !synchronizer.get_current().namespace.shrink_caches().await {
                    synchronizer.report_queue_change();
                    return result;
                }
            }
        };
        Ok(unwrap_task(spawn(queue_edit)).await?)
    }
}
