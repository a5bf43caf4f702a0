//! Live changes of a listing.

use std::collections::BTreeMap;
use std::sync::Arc;

use bucketlog_files::VaultPath;
use tokio::sync::Mutex;

use crate::synchronizer::Synchronizer;
use crate::{DocumentChanges, DocumentInfo, Result, Session};

/// Follows [`Session::list_documents`] of one tree. A slow reader gets several changes at once, and misses none.
pub struct DocumentWatcher {
    synchronizer: Arc<Synchronizer>,
    root: VaultPath,
    /// What the results so far add up to. `None` before the first.
    documents: Mutex<Option<BTreeMap<String, DocumentInfo>>>,
}

impl Session {
    /// Watches the tree `root` for the edits of this session, of other tabs and of other devices, and for their states.
    pub fn watch_documents(&self, root: &str) -> Result<DocumentWatcher> {
        Ok(DocumentWatcher {
            synchronizer: self.synchronizer.clone(),
            root: root.parse()?,
            documents: Mutex::default(),
        })
    }
}

impl DocumentWatcher {
    /// Returns the differences from the previous call once there are any, or `None` once the session is closed. The first
    /// call returns the whole listing at once. It may be called again after an error.
    pub async fn wait_for_changes(&self) -> Result<Option<DocumentChanges>> {
        let (mut known, mut status) = (self.documents.lock().await, self.synchronizer.status.subscribe());
        while !status.borrow_and_update().is_closed {
            let documents = self.synchronizer.list_documents(&self.root).await?;
            let current = BTreeMap::from_iter(documents.into_iter().map(|document| (document.path.clone(), document)));
            if known.as_ref() != Some(&current) {
                let previous = known.take().unwrap_or_default();
                let changed = current.values().filter(|document| previous.get(&document.path) != Some(document));
                let removed = previous.keys().filter(|path| !current.contains_key(*path));
                let changes =
                    DocumentChanges { changed: changed.cloned().collect(), removed: removed.cloned().collect() };
                *known = Some(current);
                return Ok(Some(changes));
            }
            status.changed().await.expect("the synchronizer has the sender");
        }
        Ok(None)
    }
}
