//! A file in one editor.

use std::sync::Arc;

use tokio::sync::Mutex;

use crate::Result;
use crate::synchronizer::Synchronizer;

/// A file in one editor. If another editor changes the file meanwhile, both versions are kept.
pub struct Document {
    document: Mutex<bucketlog_files::Document>,
    synchronizer: Arc<Synchronizer>,
}

impl Document {
    pub(crate) fn new(document: bucketlog_files::Document, synchronizer: Arc<Synchronizer>) -> Self {
        Self { document: Mutex::new(document), synchronizer }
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
    pub async fn set_contents(&self, contents: Vec<u8>) -> Result<()> {
        let result = self.document.lock().await.queue_contents(contents).await;
        self.synchronizer.report_queue_change();
        Ok(result?)
    }

    /// Like [`Self::set_contents`], but removes the file unless another editor has changed it. Its history stays.
    pub async fn remove_file(&self) -> Result<()> {
        let result = self.document.lock().await.queue_removal().await;
        self.synchronizer.report_queue_change();
        Ok(result?)
    }
}
