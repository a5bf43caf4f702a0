//! The disks' part of the monitoring listener.

use std::sync::Arc;

use axum::Router;
use axum::http::{StatusCode, header};
use axum::routing::get;
use bucketlog_rpc::Metrics;
use bucketlog_store::{DiskState, DiskStatus, Store, StoreStatistics};

use crate::session::Session;

/// Returns the page `/disks`, which has each [`DiskStatus`] as JSON.
pub(crate) fn create_page(get_session: impl Fn() -> Option<Arc<Session>> + Clone + Send + Sync + 'static) -> Router {
    let get_page = async move || {
        let disks = get_session().ok_or(StatusCode::SERVICE_UNAVAILABLE)?.store.list_disks();
        let json = serde_json::to_string(&disks).map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)?;
        Ok::<_, StatusCode>(([(header::CONTENT_TYPE, "application/json")], json))
    };
    Router::new().route("/disks", get(get_page))
}

pub(crate) fn add_metrics(store: &Store, statistics: &StoreStatistics, metrics: &mut Metrics) {
    let disks = store.list_disks();
    let sum = |get_value: fn(&DiskStatus) -> u64| disks.iter().map(get_value).sum();
    metrics.add_counter("moved_bytes", "Bytes that moves wrote to bulk disks", statistics.moved_bytes);
    metrics.add_counter("bulk_disk_errors", "Failed reads and writes of bulk disks", sum(|disk| disk.error_count));
    for (name, help, value) in [
        ("journal_disk_available_bytes", "Free space of data_directory", disks[0].available_bytes),
        ("bulk_bytes", "Size of the files on bulk disks", statistics.bulk_file_bytes),
        (
            "bulk_missing_bytes",
            "Blobs whose files are missing, which peers must supply",
            sum(|disk| disk.missing_bytes),
        ),
        (
            "failed_disks",
            "Disks that fail or do not answer",
            sum(|disk| matches!(disk.state, DiskState::Failed | DiskState::Stalled).into()),
        ),
    ] {
        metrics.add_gauge(name, help, value);
    }
}
