//! The background task's work for shared folders. Each runs by itself, so that its outage delays no other edit.

use std::convert::Infallible;
use std::time::Duration;

use bucketlog_files::{Attachment, FileError, FlushedEdit, Mount, Namespace, VaultPath};
use bucketlog_runtime::time::{sleep, timeout};
use futures::future::{self, join_all};
use futures::{FutureExt, StreamExt};

use super::{Attempt, RETRY_BACKOFF, Synchronizer, update_status};
use crate::FailedEdit;

/// The owner may invite the user again.
const ENDED_SHARE_DELAY: Duration = Duration::from_secs(30);

impl Synchronizer {
    /// Starts again whenever the vault's attachments have changed.
    pub(super) async fn follow_shares(&self, namespace: &Namespace) -> Infallible {
        let list_attachments = || namespace.list_attachments(&VaultPath::default());
        let mut status = self.status.subscribe();
        loop {
            let followed = list_attachments();
            self.update_attempts(|attempts| attempts.retain(|share, _| share.is_none()));
            let follow_share = |attachment| {
                future::join(self.receive_changes(namespace, attachment), self.save_edits(namespace, attachment))
            };
            tokio::select! {
                () = status.wait_for(|_| list_attachments() != followed).map(drop) => {}
                never = join_all(followed.iter().map(follow_share)).then(|_| future::pending()) => return never,
            }
            self.request_flush();
        }
    }

    async fn receive_changes(&self, namespace: &Namespace, attachment: &Attachment) -> Infallible {
        let receive_changes = |mount: Mount| async move {
            let vault = &mount.vault;
            let report_states = vault.watch_save_states().for_each(async |()| self.report_listing_change());
            let refresh = async || vault.refresh().await.map(|_| update_status(&self.status, |_| {}));
            let receive_change = async || {
                self.wait_for_change(vault).await?;
                refresh().await
            };
            refresh().await?;
            let receive_until_error = async {
                receive_change().await?;
                // An error after a success starts with the shortest delay.
                while receive_change().await.is_ok() {}
                Ok(())
            };
            tokio::select! {
                result = receive_until_error => result,
                never = self.prefetch_documents(vault) => match never {},
                never = copy_late_changes(namespace, &mount).boxed() => match never {},
                () = report_states => unreachable!("the stream lasts as long as the vault"),
            }
        };
        let mut backoff = RETRY_BACKOFF;
        loop {
            match namespace.run_in_share(attachment, receive_changes).await {
                Ok(()) => backoff = RETRY_BACKOFF,
                Err(FileError::ShareEnded { .. }) => sleep(ENDED_SHARE_DELAY).await,
                Err(_) => sleep(backoff.take_delay()).await,
            }
        }
    }

    async fn save_edits(&self, namespace: &Namespace, attachment: &Attachment) -> Infallible {
        let (mut requests, mut backoff) = (self.flush_requests.subscribe(), RETRY_BACKOFF);
        let mut takeovers = self.takeovers.subscribe();
        loop {
            let request_count = *requests.borrow_and_update();
            let to_failure = |error| vec![FlushedEdit { path: attachment.path.clone(), result: Err(error) }];
            let flushed_edits = namespace.flush_share(attachment).await.unwrap_or_else(to_failure);
            let is_saved = flushed_edits.iter().any(|edit| edit.result.is_ok());
            let to_failed_edit =
                |FlushedEdit { path, result }| Some(FailedEdit { path: path.to_string(), error: result.err()?.into() });
            let failed_edits = Vec::from_iter(flushed_edits.into_iter().filter_map(to_failed_edit));
            let has_failed_edit = !failed_edits.is_empty();
            let share = Some(attachment.share.get_id());
            self.record_attempt(share, |attempt| *attempt = Attempt { request_count, error: None, failed_edits });
            if is_saved {
                self.account.store.announce_change();
            }
            if has_failed_edit {
                timeout(backoff.take_delay(), requests.changed()).await.ok();
            } else {
                backoff = RETRY_BACKOFF;
                takeovers.mark_unchanged();
                future::select(requests.changed().boxed(), takeovers.changed().boxed()).await;
            }
        }
    }
}

/// Repeats the copy of the folder's late writes, which an outage may have prevented when the folder was opened.
async fn copy_late_changes(namespace: &Namespace, mount: &Mount) -> Infallible {
    let mut backoff = RETRY_BACKOFF;
    while !namespace.copy_late_folder_changes(mount).await.unwrap_or(false) {
        sleep(backoff.take_delay()).await;
    }
    future::pending().await
}
