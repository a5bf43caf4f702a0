//! Keeps each receipt that a device has handed over in a file, until it is honored or has become evidence.

use std::collections::{BTreeMap, HashSet};
use std::convert::Infallible;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;

use anyhow::{Context as _, Result};
use bucketlog_client::{KeptReceipt, ReceiptOutcome};
use bucketlog_proof::file::ReceiptFile;
use bucketlog_vault::atomic_file::{PRIVATE_MODE, replace_file};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::sleep;

use super::{Daemon, DaemonOptions};
use crate::commands::dispute::write_evidence;

/// Further receipts are refused until some are resolved.
pub const MAX_OPEN_RECEIPT_COUNT: u64 = 100_000;
/// A dispute takes up to 40 s, so this resolves at least 100 receipts a second.
const MAX_CONCURRENT_COUNT: usize = 4096;

pub fn get_directory(options: &DaemonOptions) -> PathBuf {
    options.state_dir.join("receipts")
}

impl Daemon {
    /// Returns once the verified `file` is durable.
    pub(super) async fn store_receipt(&self, file: &ReceiptFile) -> Result<()> {
        let name = format!("{}-{:.16}.json", file.entry.id(), file.receipt.proposal.proposer);
        let (path, json) = (get_directory(&self.options).join(name), file.to_json());
        let write_file = move || {
            replace_file(&path, json.as_bytes(), PRIVATE_MODE)
                .with_context(|| format!("cannot write {}", path.display()))
        };
        tokio::task::spawn_blocking(write_file).await??;
        self.receipt_arrivals.notify_one();
        Ok(())
    }

    pub(super) async fn resolve_receipts(&self) -> Infallible {
        let (mut started_paths, mut resolutions) = (HashSet::new(), FuturesUnordered::new());
        let mut errors = BTreeMap::new();
        loop {
            let paths = list_receipt_files(&get_directory(&self.options));
            self.statistics.record_job_result("listing of receipts", paths.as_ref().err());
            let paths = paths.unwrap_or_default();
            self.statistics.open_receipt_count.store(paths.len() as u64, Ordering::Relaxed);
            if !errors.is_empty() {
                let open_paths = HashSet::<_>::from_iter(&paths);
                errors.retain(|path, _| open_paths.contains(path));
            }
            self.statistics.record_job_result("resolution of some receipts", errors.values().next());
            for path in paths {
                if started_paths.len() < MAX_CONCURRENT_COUNT && started_paths.insert(path.clone()) {
                    let is_retry = errors.contains_key(&path);
                    resolutions.push(async move { (self.resolve_receipt(&path, is_retry).await, path) });
                }
            }
            // The directory is read at most ten times a second, however fast the receipts arrive.
            let wait_for_scan = async {
                sleep(std::time::Duration::from_millis(100)).await;
                _ = tokio::time::timeout(self.get_retry_delay(), self.receipt_arrivals.notified()).await;
            };
            let mut results =
                std::pin::pin!(resolutions.by_ref().chain(futures::stream::pending()).take_until(wait_for_scan));
            while let Some((result, path)) = results.next().await {
                started_paths.remove(&path);
                if let Err(error) = result {
                    tracing::warn!(receipt = %path.display(), "cannot resolve the receipt yet: {error:#}");
                    let error = error.context(path.display().to_string());
                    errors.insert(path, error);
                }
            }
        }
    }

    async fn resolve_receipt(&self, path: &Path, is_retry: bool) -> Result<()> {
        if is_retry {
            sleep(self.get_retry_delay()).await;
        }
        let ReceiptFile { entry, receipt, .. } = serde_json::from_slice(&fs::read(path)?)?;
        let record = self.client.get_bucket_status(entry.bucket).await?.summary.record;
        let bucket = self.client.attach_bucket(record, self.key.clone(), None);
        // The receipt may be of any age, which only the ledger's clock tells.
        let mut kept = KeptReceipt::new(entry, receipt);
        let age_ms = self.client.get_ledger_time_ms().await?.saturating_sub(kept.receipt.proposal.time_ms);
        kept.received_ms = kept.received_ms.saturating_sub(age_ms);
        let outcome = if bucket.wait_for_saved_proof(&kept).await? {
            ReceiptOutcome::Honored
        } else {
            let _reservation = self.reserve_dispute_deposit().await?;
            bucket.resolve_receipt(&kept).await?
        };
        if let ReceiptOutcome::Lapsed(file) = outcome {
            let (_, summary) = write_evidence(&bucket, &file, &self.options.state_dir.join("evidence"))?;
            self.statistics.lapsed_receipts.fetch_add(1, Ordering::Relaxed);
            tracing::error!("a receipt has lapsed: {summary}");
        }
        match fs::remove_file(path) {
            // Another process with this directory has resolved it too.
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            result => result?,
        }
        self.statistics.resolved_receipts.fetch_add(1, Ordering::Relaxed);
        Ok(())
    }
}

fn list_receipt_files(directory: &Path) -> Result<Vec<PathBuf>> {
    let paths = fs::read_dir(directory).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    let mut paths: Vec<PathBuf> = paths.with_context(|| format!("cannot read {}", directory.display()))?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "json"));
    Ok(paths)
}
