//! The background task of a session. It saves queued edits, receives changes, and follows an import.
//!
//! The stored state determines its work, and notifications only reduce the latency.

mod polling;
mod shares;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_files::{ContentId, FileError, FlushedEdit, LateWrite, Prefetcher, Vault, VaultPath};
use bucketlog_proof::BucketId;
use bucketlog_proof::file::EvidenceFile;
use bucketlog_protocol::backoff::Backoff;
use bucketlog_runtime::time::{sleep, timeout};
use futures::{FutureExt, StreamExt, future};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::account::{Account, OpenBucket};
use crate::types::to_text;
use crate::{DocumentInfo, Error, ErrorKind, FailedEdit, Result, SaveState, Status};

const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(15));
/// Two tabs that save one edit add only one version, but upload it twice.
const TAKEOVER_DELAY: Duration = Duration::from_secs(3);
/// The shortest interval between two searches for files to cache.
const PREFETCH_INTERVAL: Duration = Duration::from_secs(1);
const UPLOAD_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// The evidence of further lapsed receipts stays in the store with them.
const MAX_EVIDENCE_COUNT: usize = 1024;

/// What a session shares with its task and its documents.
pub(crate) struct Synchronizer {
    pub account: Account,
    current: watch::Sender<OpenBucket>,
    pub status: watch::Sender<Status>,
    /// The number of requests for a flush. Each ends the delays after failures.
    flush_requests: watch::Sender<u64>,
    /// Changes when the queue has an edit that no process seems to be saving. It ends no delay.
    takeovers: watch::Sender<()>,
    /// The last flush of each shared folder, and of the vault.
    attempts: Mutex<BTreeMap<Option<BucketId>, Attempt>>,
    /// The stored late writes, as failed edits. `late_write_lock` orders the updates.
    late_writes: Mutex<Vec<FailedEdit>>,
    late_write_lock: tokio::sync::Mutex<()>,
    /// Each running upload holds a receiver.
    uploads: watch::Sender<()>,
    upload_start: Notify,
}

/// The failures of one exchange with one bucket.
#[derive(Default)]
struct Attempt {
    /// The number of requests for a flush that preceded its start.
    request_count: u64,
    error: Option<Error>,
    failed_edits: Vec<FailedEdit>,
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
                account.select_bucket(bucket_index.ok_or_else(report_absence)?, None).await?
            }
        };
        let (flush_requests, takeovers, attempts, late_writes, late_write_lock, uploads, upload_start) =
            Default::default();
        let current = watch::Sender::new(current);
        let synchronizer = Self {
            account,
            current,
            status,
            flush_requests,
            takeovers,
            attempts,
            late_writes,
            late_write_lock,
            uploads,
            upload_start,
        };
        synchronizer.report_late_writes().await;
        Ok(synchronizer)
    }

    pub fn get_current(&self) -> OpenBucket {
        self.current.borrow().clone()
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

    /// Drops the stored late writes for which `is_discarded` is true.
    pub async fn discard_late_writes(&self, is_discarded: impl Fn(&LateWrite) -> bool + Send + Sync) -> Result<()> {
        self.get_current().namespace.retain_late_writes(|write| !is_discarded(write)).await?;
        self.report_late_writes().await;
        Ok(())
    }

    /// Adds the stored late writes to the status. After an error of the store, which the flushes report, it keeps the last.
    async fn report_late_writes(&self) {
        let _guard = self.late_write_lock.lock().await;
        let Ok(writes) = self.get_current().namespace.list_late_writes().await else { return };
        let to_edit = |write: &LateWrite| FailedEdit { path: write.path.to_string(), error: write.to_error().into() };
        let edits = Vec::from_iter(writes.iter().map(to_edit));
        let previous_edits = std::mem::replace(&mut *self.late_writes.lock(), edits.clone());
        if previous_edits != edits {
            self.update_attempts(|_| {});
        }
    }

    /// Returns the number of requests so far.
    pub fn request_flush(&self) -> u64 {
        self.flush_requests.send_modify(|count| *count += 1);
        *self.flush_requests.borrow()
    }

    /// Returns the errors of the bucket and of the edits of `paths`, from the attempts that began after `request_count` requests.
    pub fn list_errors(&self, request_count: u64, paths: &[String]) -> Vec<Error> {
        let (attempts, mut errors) = (self.attempts.lock(), Vec::new());
        for attempt in attempts.values() {
            let failed_edits = attempt.failed_edits.iter().filter(|edit| paths.contains(&edit.path));
            // An error of the bucket keeps the failed edits of an earlier attempt.
            let failed_edits = failed_edits.filter(|_| attempt.error.is_none()).map(|edit| &edit.error);
            errors
                .extend(failed_edits.chain(&attempt.error).filter(|_| attempt.request_count >= request_count).cloned());
        }
        errors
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
            never = self.poll_store() => match never {},
            never = self.follow_buckets() => match never {},
        }
    }

    /// Starts again whenever an import has replaced the bucket.
    async fn follow_buckets(&self) -> Infallible {
        let mut current = self.current.subscribe();
        loop {
            let OpenBucket { vault, namespace, bucket, .. } = current.borrow_and_update().clone();
            let resume_disputes = async {
                if let Err(error) = namespace.open_buckets_with_receipts(&bucket).await {
                    tracing::warn!(%error, "cannot resume the disputes of all buckets");
                }
            };
            // One bucket's flush may assign an edit to another.
            let reassignments = vault.watch_reassignments().for_each(async |()| _ = self.request_flush());
            let other_tasks = future::join(resume_disputes, reassignments).then(|_| future::pending());
            tokio::select! {
                biased;
                _ = current.changed() => update_status(&self.status, |_| {}),
                never = other_tasks.boxed() => return never,
                never = self.follow_shares(&namespace).boxed() => match never {},
                never = self.exchange_changes(&vault).boxed() => match never {},
                never = self.prefetch_documents(&vault).boxed() => match never {},
            }
        }
    }

    /// Updates the last attempt of the folder `share` or of the vault, and the status.
    fn record_attempt(&self, share: Option<BucketId>, update: impl FnOnce(&mut Attempt)) {
        self.update_attempts(|attempts| update(attempts.entry(share).or_default()));
    }

    fn update_attempts(&self, update: impl FnOnce(&mut BTreeMap<Option<BucketId>, Attempt>)) {
        let mut attempts = self.attempts.lock();
        update(&mut attempts);
        update_status(&self.status, |status| {
            status.error = attempts.get(&None).and_then(|attempt| attempt.error.clone());
            status.failed_edits = attempts.values().flat_map(|attempt| attempt.failed_edits.clone()).collect();
            status.failed_edits.extend_from_slice(&self.late_writes.lock());
        });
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
                self.follow_stored_bucket().await;
                update_status(&self.status, |_| {});
                next_count = timeout(TAKEOVER_DELAY, store.wait_for_announcement(count)).await;
            }
            self.request_flush();
        }
    }

    async fn exchange_changes(&self, vault: &Vault) -> Infallible {
        let (mut backoff, mut needs_refresh, mut needs_flush) = (RETRY_BACKOFF, true, true);
        let (mut requests, mut takeovers) = (self.flush_requests.subscribe(), self.takeovers.subscribe());
        loop {
            needs_flush |= requests.has_changed().unwrap_or(false);
            let request_count = *requests.borrow_and_update();
            let mut run_round = async || {
                if needs_refresh {
                    vault.refresh().await?;
                    needs_refresh = false;
                    update_status(&self.status, |_| {});
                }
                let has_failed_edit = needs_flush && self.flush_queue(vault, request_count).await?;
                if !has_failed_edit {
                    backoff = RETRY_BACKOFF;
                }
                takeovers.mark_unchanged();
                needs_flush = tokio::select! {
                    biased;
                    _ = requests.changed() => true,
                    _ = takeovers.changed(), if !has_failed_edit => true,
                    () = sleep(if has_failed_edit { backoff.take_delay() } else { Duration::ZERO }), if has_failed_edit => true,
                    result = self.wait_for_change(vault) => {
                        needs_refresh = true;
                        result.map(|()| has_failed_edit)?
                    }
                };
                Ok(())
            };
            let Err(mut error) = run_round().await else { continue };
            (needs_refresh, needs_flush) = (true, true);
            if let FileError::BucketReplaced { bucket_index } = error {
                match self.account.select_bucket(bucket_index, Some(vault)).await {
                    Ok(successor) => {
                        self.report_late_writes().await;
                        self.current.send_replace(successor);
                        return future::pending().await;
                    }
                    Err(cause) => error = cause,
                }
            }
            if error.is_refusal() && Box::pin(self.account.is_revoked()).await {
                error = FileError::DeviceRevoked;
            }
            self.record_attempt(None, |attempt| {
                (attempt.request_count, attempt.error) = (request_count, Some(error.into()))
            });
            timeout(backoff.take_delay(), requests.changed()).await.ok();
        }
    }

    /// Returns true if an edit failed.
    async fn flush_queue(&self, vault: &Vault, request_count: u64) -> std::result::Result<bool, FileError> {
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
        self.record_attempt(None, |attempt| *attempt = Attempt { request_count, error: None, failed_edits });
        Ok(has_failed_edit)
    }

    /// Downloads the small files whenever any call has replayed new entries, so that they open offline.
    async fn prefetch_documents(&self, vault: &Vault) -> Infallible {
        let (mut prefetcher, mut backoff) = (Prefetcher::new(vault.clone()), RETRY_BACKOFF);
        let mut status = self.status.subscribe();
        loop {
            status.mark_unchanged();
            match prefetcher.cache_new_documents().await {
                Ok(false) => _ = timeout(PREFETCH_INTERVAL, status.changed()).await,
                Ok(true) => {
                    backoff = RETRY_BACKOFF;
                    // The wait for a change skips the entries that other calls have replayed.
                    update_status(&self.status, |_| {});
                    sleep(PREFETCH_INTERVAL).await;
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot cache every document");
                    sleep(backoff.take_delay()).await;
                }
            }
        }
    }

    async fn wait_for_change(&self, vault: &Vault) -> std::result::Result<(), FileError> {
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
