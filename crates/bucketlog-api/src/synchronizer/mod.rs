//! The background task of a session. It saves queued edits, receives changes, and follows an import.

mod shares;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_files::{ContentId, FileError, FlushedEdit, Vault, VaultPath};
use bucketlog_proof::file::EvidenceFile;
use bucketlog_protocol::backoff::Backoff;
use bucketlog_runtime::time::{sleep, timeout};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::account::{Account, OpenBucket};
use crate::types::to_text;
use crate::{DocumentInfo, Error, ErrorKind, FailedEdit, Result, SaveState, Status};

const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(15));
/// Two tabs that save one edit add only one version, but upload it twice.
const TAKEOVER_DELAY: Duration = Duration::from_secs(3);
const UPLOAD_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// The evidence of further lapsed receipts stays in the store with them.
const MAX_EVIDENCE_COUNT: usize = 1024;

/// What a session shares with its task and its documents.
pub(crate) struct Synchronizer {
    pub account: Account,
    current: Mutex<OpenBucket>,
    pub status: watch::Sender<Status>,
    flush_request: Notify,
    share_flush_request: watch::Sender<()>,
    /// Each running upload holds a receiver.
    uploads: watch::Sender<()>,
    upload_start: Notify,
}

impl Synchronizer {
    pub async fn open(account: Account) -> Result<Self> {
        let status = watch::Sender::default();
        // Opening a bucket resumes its disputes, so the handler comes first.
        let evidence_status = status.clone();
        account.client.set_evidence_handler(move |file| record_evidence(&evidence_status, &file));
        let current = match account.load_bucket_index().await? {
            Some(bucket_index) => account.open_bucket(bucket_index).await?,
            None => {
                let report_absence = || Error::new(ErrorKind::NotFound, "the phrase owns no bucket on this network");
                let bucket_index = account.find_bucket_index().await?;
                account.select_bucket(bucket_index.ok_or_else(report_absence)?).await?
            }
        };
        let (flush_request, share_flush_request, uploads, upload_start) = Default::default();
        Ok(Self {
            account,
            current: Mutex::new(current),
            status,
            flush_request,
            share_flush_request,
            uploads,
            upload_start,
        })
    }

    pub fn get_current(&self) -> OpenBucket {
        self.current.lock().clone()
    }

    pub async fn list_documents(&self, root: &VaultPath) -> Result<Vec<DocumentInfo>> {
        let describe_document = |(path, (content_id, state)): (VaultPath, (Option<ContentId>, _))| {
            let state = match state {
                bucketlog_files::SaveState::Unsaved => SaveState::Unsaved,
                bucketlog_files::SaveState::Acknowledged => SaveState::Acknowledged,
                bucketlog_files::SaveState::Saved => SaveState::Saved,
            };
            Some(DocumentInfo { path: to_text(&path)?, content_id: content_id.map(|id| hex::encode(id.0)), state })
        };
        let documents = self.get_current().namespace.list_document_states(root).await?;
        Ok(documents.into_iter().filter_map(describe_document).collect())
    }

    /// Makes the task flush the queue, and the applications of all tabs list the documents again.
    pub fn report_queue_change(&self) {
        self.request_flush();
        self.report_listing_change();
    }

    pub fn request_flush(&self) {
        self.flush_request.notify_one();
        self.share_flush_request.send_replace(());
    }

    /// Until the result is dropped, the task polls for changes, because a subscription would download the upload again.
    pub fn start_upload(&self) -> impl Send + use<> {
        let guard = self.uploads.subscribe();
        self.upload_start.notify_waiters();
        guard
    }

    pub fn close(&self) {
        update_status(&self.status, |status| status.is_closed = true);
    }

    /// Runs until [`Self::close`].
    pub async fn run(self: Arc<Self>) {
        let mut status = self.status.subscribe();
        tokio::select! {
            biased;
            _ = status.wait_for(|status| status.is_closed).map(drop) => {}
            never = self.follow_other_tabs() => match never {},
            never = self.follow_reassignments() => match never {},
            never = self.follow_shares() => match never {},
            never = self.exchange_changes() => match never {},
        }
    }

    fn report_listing_change(&self) {
        update_status(&self.status, |_| {});
        self.account.store.announce_change();
    }

    /// A tab saves its own edits. This one takes them over when that has gone quiet, because it may have been closed.
    async fn follow_other_tabs(&self) -> Infallible {
        let (store, mut count) = (&self.account.store, 0);
        loop {
            let mut next_count = Ok(store.wait_for_announcement(count).await);
            while let Ok(announced_count) = next_count {
                count = announced_count;
                update_status(&self.status, |_| {});
                next_count = timeout(TAKEOVER_DELAY, store.wait_for_announcement(count)).await;
            }
            self.request_flush();
        }
    }

    /// Starts the flush of the bucket to which another flush has assigned an edit.
    async fn follow_reassignments(&self) -> Infallible {
        let mut status = self.status.subscribe();
        loop {
            let OpenBucket { vault, bucket_index, .. } = self.get_current();
            tokio::select! {
                () = vault.watch_reassignments().for_each(async |()| self.request_flush()) => {}
                () = status.wait_for(|_| self.get_current().bucket_index != bucket_index).map(drop) => self.request_flush(),
            }
        }
    }

    async fn exchange_changes(&self) -> Infallible {
        let (mut backoff, mut needs_refresh, mut needs_caching, mut needs_flush) = (RETRY_BACKOFF, true, true, true);
        loop {
            let vault = self.get_current().vault;
            let mut run_round = async || {
                if needs_refresh {
                    vault.refresh().await?;
                    (needs_refresh, needs_caching) = (false, true);
                    update_status(&self.status, |_| {});
                }
                let has_failed_edit = needs_flush && self.flush_queue(&vault).await?;
                if !has_failed_edit {
                    backoff = RETRY_BACKOFF;
                }
                needs_flush = tokio::select! {
                    biased;
                    () = self.flush_request.notified() => true,
                    () = sleep(if has_failed_edit { backoff.take_delay() } else { Duration::ZERO }), if has_failed_edit => true,
                    result = self.wait_for_change(&vault, &mut needs_caching) => {
                        needs_refresh = true;
                        result.map(|()| has_failed_edit)?
                    }
                };
                Ok(())
            };
            let Err(mut error) = run_round().await else { continue };
            (needs_refresh, needs_flush) = (true, true);
            if let FileError::BucketReplaced { bucket_index } = error {
                match self.account.select_bucket(bucket_index).await {
                    Ok(successor) => {
                        *self.current.lock() = successor;
                        continue;
                    }
                    Err(cause) => error = cause,
                }
            }
            if error.is_refusal() && Box::pin(self.account.is_revoked()).await {
                error = FileError::DeviceRevoked;
            }
            update_status(&self.status, |status| status.error = Some(error.into()));
            timeout(backoff.take_delay(), self.flush_request.notified()).await.ok();
        }
    }

    /// Returns true if an edit failed.
    async fn flush_queue(&self, vault: &Vault) -> std::result::Result<bool, FileError> {
        let mut failed_edits = Vec::new();
        let report_states = vault.watch_save_states().for_each(async |()| self.report_listing_change());
        let flushed_edits = tokio::select! {
            biased;
            result = vault.flush_queue() => result?,
            () = report_states => unreachable!("the stream lasts as long as the vault"),
        };
        for FlushedEdit { path, result } in flushed_edits {
            match result {
                Ok(_) => self.account.store.announce_change(),
                Err(error @ FileError::BucketReplaced { .. }) => return Err(error),
                Err(error) => failed_edits.push(FailedEdit { path: path.to_string(), error: error.into() }),
            }
        }
        let has_failed_edit = !failed_edits.is_empty();
        let shares = self.get_current().namespace.list_attachments(&VaultPath::default());
        update_status(&self.status, |status| {
            status.error = None;
            status.failed_edits.retain(|edit| shares.iter().any(|share| shares::is_within(edit, &share.path)));
            status.failed_edits.extend(failed_edits);
        });
        Ok(has_failed_edit)
    }

    /// Meanwhile it downloads the small files, so that they open offline.
    async fn wait_for_change(&self, vault: &Vault, needs_caching: &mut bool) -> std::result::Result<(), FileError> {
        if *needs_caching {
            if let Err(error) = vault.cache_documents(&VaultPath::default()).await {
                tracing::warn!(%error, "cannot cache every document");
            }
            *needs_caching = false;
            // The wait skips the changes that other calls have replayed during the download.
            update_status(&self.status, |_| {});
        }
        let upload_start = self.upload_start.notified();
        if self.uploads.is_closed() {
            tokio::select! {
                result = vault.wait_for_change() => return result,
                () = upload_start => {}
            }
        }
        timeout(UPLOAD_POLL_INTERVAL, self.uploads.closed()).await.ok();
        Ok(())
    }
}

fn record_evidence(status: &watch::Sender<Status>, file: &EvidenceFile) {
    let json = file.to_json();
    update_status(status, |Status { evidence, .. }| {
        if evidence.len() < MAX_EVIDENCE_COUNT && !evidence.contains(&json) {
            evidence.push(json);
        }
    });
}

fn update_status(status: &watch::Sender<Status>, update: impl FnOnce(&mut Status)) {
    status.send_modify(|status| {
        status.revision += 1;
        update(status);
    });
}
