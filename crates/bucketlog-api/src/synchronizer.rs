//! The background task of a session. It saves queued edits, receives changes, and follows an import.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_files::{FileError, FlushedEdit, Vault, VaultPath};
use bucketlog_proof::file::EvidenceFile;
use bucketlog_protocol::backoff::Backoff;
use bucketlog_runtime::time::{sleep, timeout};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::account::{Account, OpenBucket};
use crate::{Error, ErrorKind, FailedEdit, Result, Status};

const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(15));
/// The evidence of further lapsed receipts stays in the store with them.
const MAX_EVIDENCE_COUNT: usize = 1024;

/// What a session shares with its task and its documents.
pub(crate) struct Synchronizer {
    account: Account,
    current: Mutex<OpenBucket>,
    pub status: watch::Sender<Status>,
    queue_changed: Notify,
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
                let bucket_index = account.client.find_current_bucket_index(account.keys.signing_key()).await?;
                account.select_bucket(bucket_index.ok_or_else(report_absence)?).await?
            }
        };
        Ok(Self { account, current: Mutex::new(current), status, queue_changed: Notify::new() })
    }

    pub fn get_current(&self) -> OpenBucket {
        self.current.lock().clone()
    }

    /// Makes the task flush the queue, and the application list the documents again.
    pub fn report_queue_change(&self) {
        self.queue_changed.notify_one();
        update_status(&self.status, |_| {});
    }

    pub async fn run(self: Arc<Self>) {
        let (mut backoff, mut needs_refresh, mut needs_caching) = (RETRY_BACKOFF, true, true);
        loop {
            let vault = self.get_current().vault;
            let mut run_round = async || {
                if needs_refresh {
                    vault.refresh().await?;
                    (needs_refresh, needs_caching) = (false, true);
                }
                let has_failed_edit = self.flush_queue(&vault).await?;
                if !has_failed_edit {
                    backoff = RETRY_BACKOFF;
                }
                tokio::select! {
                    () = self.queue_changed.notified() => {}
                    () = sleep(if has_failed_edit { backoff.take_delay() } else { Duration::ZERO }), if has_failed_edit => {}
                    result = self.wait_for_change(&vault, &mut needs_caching) => needs_refresh = result.map(|()| true)?,
                }
                Ok(())
            };
            let Err(mut error) = run_round().await else { continue };
            needs_refresh = true;
            if let FileError::BucketReplaced { bucket_index } = error {
                match self.account.select_bucket(bucket_index).await {
                    Ok(successor) => {
                        *self.current.lock() = successor;
                        continue;
                    }
                    Err(cause) => error = cause,
                }
            }
            update_status(&self.status, |status| status.error = Some(error.into()));
            timeout(backoff.take_delay(), self.queue_changed.notified()).await.ok();
        }
    }

    /// Returns true if an edit failed.
    async fn flush_queue(&self, vault: &Vault) -> std::result::Result<bool, FileError> {
        let mut failed_edits = Vec::new();
        for FlushedEdit { path, result } in vault.flush_queue().await? {
            match result {
                Ok(_) => {}
                Err(error @ FileError::BucketReplaced { .. }) => return Err(error),
                Err(error) => failed_edits.push(FailedEdit { path: path.to_string(), error: error.into() }),
            }
        }
        let has_failed_edit = !failed_edits.is_empty();
        update_status(&self.status, |status| (status.error, status.failed_edits) = (None, failed_edits));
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
        vault.wait_for_change().await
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
