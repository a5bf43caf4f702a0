//! The background task's work for shared folders. Each runs by itself, so that its outage delays no other edit.

use std::convert::Infallible;
use std::time::Duration;

use bucketlog_files::{Attachment, FileError, FlushedEdit, Mount, Namespace, VaultPath};
use bucketlog_runtime::time::{sleep, timeout};
use futures::future::{self, join_all};
use futures::{FutureExt, StreamExt};

use super::{RETRY_BACKOFF, Synchronizer, update_status};
use crate::FailedEdit;

/// The owner may invite the user again.
const ENDED_SHARE_DELAY: Duration = Duration::from_secs(30);

impl Synchronizer {
    /// Starts again whenever the vault's bucket or its attachments have changed.
    pub(super) async fn follow_shares(&self) -> Infallible {
        let list_attachments = || {
            let current = self.get_current();
            (current.bucket_index, current.namespace.list_attachments(&VaultPath::default()))
        };
        let mut status = self.status.subscribe();
        loop {
            let (namespace, followed) = (self.get_current().namespace, list_attachments());
            let follow_share = |attachment| {
                future::join(self.receive_changes(&namespace, attachment), self.save_edits(&namespace, attachment))
            };
            tokio::select! {
                () = status.wait_for(|_| list_attachments() != followed).map(drop) => {}
                never = join_all(followed.1.iter().map(follow_share)).then(|_| future::pending()) => return never,
            }
            self.request_flush();
        }
    }

    async fn receive_changes(&self, namespace: &Namespace, attachment: &Attachment) -> Infallible {
        let receive_change = |Mount { vault, .. }| async move {
            vault.refresh().await?;
            update_status(&self.status, |_| {});
            let report_states = vault.watch_save_states().for_each(async |()| self.report_listing_change());
            let mut needs_caching = true;
            tokio::select! {
                result = self.wait_for_change(&vault, &mut needs_caching) => result,
                () = report_states => unreachable!("the stream lasts as long as the vault"),
            }
        };
        let mut backoff = RETRY_BACKOFF;
        loop {
            match namespace.run_in_share(attachment, receive_change).await {
                Ok(()) => backoff = RETRY_BACKOFF,
                Err(FileError::ShareEnded { .. }) => sleep(ENDED_SHARE_DELAY).await,
                Err(_) => sleep(backoff.take_delay()).await,
            }
        }
    }

    async fn save_edits(&self, namespace: &Namespace, attachment: &Attachment) -> Infallible {
        let (mut requests, mut backoff) = (self.share_flush_request.subscribe(), RETRY_BACKOFF);
        loop {
            let to_failure = |error| vec![FlushedEdit { path: attachment.path.clone(), result: Err(error) }];
            let flushed_edits = namespace.flush_share(attachment).await.unwrap_or_else(to_failure);
            let is_saved = flushed_edits.iter().any(|edit| edit.result.is_ok());
            let to_failed_edit =
                |FlushedEdit { path, result }| Some(FailedEdit { path: path.to_string(), error: result.err()?.into() });
            let failed_edits = Vec::from_iter(flushed_edits.into_iter().filter_map(to_failed_edit));
            let has_failed_edit = !failed_edits.is_empty();
            update_status(&self.status, |status| {
                status.failed_edits.retain(|edit| !is_within(edit, &attachment.path));
                status.failed_edits.extend(failed_edits);
            });
            if is_saved {
                self.account.store.announce_change();
            }
            if has_failed_edit {
                timeout(backoff.take_delay(), requests.changed()).await.ok();
            } else {
                backoff = RETRY_BACKOFF;
                requests.changed().await.expect("the synchronizer has the sender");
            }
        }
    }
}

pub(super) fn is_within(edit: &FailedEdit, root: &VaultPath) -> bool {
    edit.path.parse::<VaultPath>().is_ok_and(|path| path.is_within(root))
}
