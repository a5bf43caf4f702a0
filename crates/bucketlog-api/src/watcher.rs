//! Live changes of a listing.

use std::collections::BTreeMap;
use std::sync::Arc;

use bucketlog_files::VaultPath;
use tokio::sync::Mutex;

use crate::synchronizer::Synchronizer;
use crate::{DocumentChanges, DocumentInfo, Error, ErrorKind, Result, Session};

/// Follows [`Session::list_documents`] of one tree. A slow reader gets several changes at once, and misses none.
pub struct DocumentWatcher {
    synchronizer: Arc<Synchronizer>,
    root: VaultPath,
    /// `None` before the first result.
    listing: Mutex<Option<Listing>>,
}

/// What a watcher's results so far add up to.
struct Listing {
    documents: BTreeMap<String, DocumentInfo>,
    /// The [`crate::Status::revision`] before `documents` were listed.
    revision: u64,
}

impl Session {
    /// Returns once the tree `root` has no queued edit. Fails if the session ends first, or if an edit fails for another
    /// cause than an outage. The edits then stay in the queue.
    pub async fn wait_until_saved(&self, root: &str) -> Result<()> {
        let (root, mut receiver) = (root.parse()?, self.synchronizer.status.subscribe());
        // The cause of an earlier failure may have ended.
        let request_count = self.synchronizer.request_flush();
        loop {
            let is_closed = receiver.borrow_and_update().is_closed;
            let unsaved = self.get_namespace().list_queued_documents(&root).await?;
            let paths = Vec::from_iter(unsaved.keys().map(ToString::to_string));
            let mut errors = self.synchronizer.list_errors(request_count, &paths).into_iter();
            if unsaved.is_empty() {
                return Ok(());
            } else if let Some(error) = errors.find(|error| error.kind != ErrorKind::Unavailable) {
                return Err(error);
            } else if is_closed {
                return Err(Error::new(ErrorKind::Unavailable, "the session has ended with unsaved edits"));
            }
            receiver.changed().await.expect("the synchronizer has the sender");
        }
    }

    /// Watches the tree `root` for the edits of this session, of other tabs and of other devices, and for their states.
    pub fn watch_documents(&self, root: &str) -> Result<DocumentWatcher> {
        Ok(DocumentWatcher { synchronizer: self.synchronizer.clone(), root: root.parse()?, listing: Mutex::default() })
    }
}

impl DocumentWatcher {
    /// Returns the differences from the previous call once there are any, or `None` once the session is closed. The first
    /// call returns the whole listing at once. It may be called again after an error.
    pub async fn wait_for_changes(&self) -> Result<Option<DocumentChanges>> {
        let (mut known, mut status) = (self.listing.lock().await, self.synchronizer.status.subscribe());
        loop {
            let known_revision = known.as_ref().map(|listing| listing.revision);
            let wait = status.wait_for(|status| status.is_closed || Some(status.revision) != known_revision);
            let revision = match &*wait.await.expect("the synchronizer has the sender") {
                status if status.is_closed => return Ok(None),
                status => status.revision,
            };
            let documents = self.synchronizer.list_documents(&self.root).await?;
            let current = BTreeMap::from_iter(documents.into_iter().map(|document| (document.path.clone(), document)));
            let previous = known.take().map(|listing| listing.documents).unwrap_or_default();
            let changed = current.values().filter(|document| previous.get(&document.path) != Some(document));
            let removed = previous.keys().filter(|path| !current.contains_key(*path));
            let changes = DocumentChanges { changed: changed.cloned().collect(), removed: removed.cloned().collect() };
            *known = Some(Listing { documents: current, revision });
            if known_revision.is_none() || !changes.changed.is_empty() || !changes.removed.is_empty() {
                return Ok(Some(changes));
            }
        }
    }
}
