//! `sync`, once or continuously.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use bucketlog_client::{Error as ClientError, ErrorKind, StoreError};
use bucketlog_vault::files::{FileError, Namespace, NamespaceSyncSession, SyncReport, Transfer, VaultPath};
use serde_json::json;
use tokio::time::sleep;

use super::{
    check_skipped, describe_conflicts, format_path, open_namespace, report_kept, report_skipped, show_progress,
};
use crate::context::Context;
use crate::output::print_diagnostic;

const MIN_SCAN_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SCAN_INTERVAL: Duration = Duration::from_secs(30);
/// The interval between scans as a multiple of an idle pass's duration, which limits a large tree's CPU use to 10%.
const SCAN_INTERVAL_FACTOR: u32 = 10;
/// The most paths that the text output lists.
const MAX_LISTED_PATHS: usize = 20;

pub async fn sync_once(context: &Context, namespace: &Namespace, directory: &Path, remote: &VaultPath) -> Result<()> {
    let mut session = NamespaceSyncSession::new(namespace, directory, remote, false);
    let Transfer { report, error } = show_progress(namespace, "Syncing", session.run_sync()).await?;
    print_report(context, &report)?;
    check_skipped(&report.skipped, error)
}

/// Prints the first pass and each later one that changes something. Each pass retries the paths that failed.
pub async fn sync_continuously(
    context: &Context,
    namespace: &Namespace,
    directory: &Path,
    remote: &VaultPath,
) -> Result<()> {
    let mut session = NamespaceSyncSession::new(namespace, directory, remote, true);
    let mut idle_report = None;
    loop {
        let start = Instant::now();
        let mut scan_interval = MIN_SCAN_INTERVAL;
        match show_progress(namespace, "Syncing", session.run_sync()).await.map(|transfer| transfer.report) {
            Ok(report) if idle_report.as_ref() == Some(&report) => {
                scan_interval = (start.elapsed() * SCAN_INTERVAL_FACTOR).clamp(MIN_SCAN_INTERVAL, MAX_SCAN_INTERVAL);
            }
            Ok(report) => {
                // The output may be a file on a full disk.
                if let Err(error) = print_report(context, &report) {
                    print_diagnostic(&format!("warning: {error:#}"));
                }
                idle_report = Some(SyncReport { skipped: report.skipped, ..SyncReport::default() });
            }
            Err(error) => {
                wait_before_retry(error).await?;
                continue;
            }
        }
        let wait_for_remote_change = async {
            if namespace.wait_for_change(remote).await.is_err() {
                std::future::pending().await
            }
        };
        tokio::select! {
            () = sleep(scan_interval) => {}
            () = wait_for_remote_change => {}
        }
    }
}

/// Opens the bucket by which an import has replaced a watched one. That needs the ledger, so it waits for it.
pub async fn open_successor(context: &Context) -> Result<Namespace> {
    loop {
        match async { open_namespace(&context.open_session().await?).await }.await {
            Ok(namespace) => return Ok(namespace),
            Err(error) => wait_before_retry(error).await?,
        }
    }
}

/// Returns `error` unless it is transient.
async fn wait_before_retry(error: anyhow::Error) -> Result<()> {
    if !is_transient(&error) {
        return Err(error);
    }
    print_diagnostic(&format!("warning: retrying after: {error:#}"));
    sleep(MIN_SCAN_INTERVAL).await;
    Ok(())
}

/// Returns true for an outage, and for a local disk that is full, absent or inaccessible.
fn is_transient(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|error: &ClientError| error.kind() == ErrorKind::Unavailable)
        || matches!(
            error.downcast_ref(),
            Some(ClientError::Store(StoreError::File { .. } | StoreError::State(_) | StoreError::AfterSave { .. }))
        )
        || matches!(error.downcast_ref(), Some(FileError::Io { .. }))
}

fn print_report(context: &Context, report: &SyncReport) -> Result<()> {
    let (conflicts, conflict_text) = describe_conflicts(&report.conflicts);
    let mut json = json!({ "conflicts": conflicts, "kept": report_kept(&report.kept), "skipped": report_skipped(&report.skipped) });
    let (mut lines, mut totals) = (Vec::new(), Vec::new());
    let groups = [
        ("uploaded", &report.uploaded),
        ("removed_remotely", &report.removed_remotely),
        ("downloaded", &report.downloaded),
        ("removed_locally", &report.removed_locally),
    ];
    for (key, paths) in groups {
        json[key] = paths.iter().map(VaultPath::to_string).collect();
        let label = key.replace('_', " ");
        lines.extend(paths.iter().map(|path| format!("{label}: {}\n", format_path(path))).take(MAX_LISTED_PATHS + 1));
        totals.push(format!("{} {label}", paths.len()));
    }
    let listing = if lines.len() <= MAX_LISTED_PATHS { lines.concat() } else { String::new() };
    context.print_result(json, &format!("{listing}Synced: {}.{conflict_text}", totals.join(", ")))
}
