//! Records the providers' statuses during a run, because a suspension needs no verdict.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bucketlog_client::Client;
use bucketlog_proof::{ProviderId, ProviderStatus};
use foldhash::HashMap;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::task::JoinSet;

/// Far below the shortest suspension, which lasts 30 s.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Serialize)]
pub struct StatusChange {
    /// Unix time at which the new status was first seen.
    pub time_ms: u64,
    pub provider: ProviderId,
    pub status: ProviderStatus,
}

/// Polls the ledger until it is dropped.
pub struct StatusWatcher {
    changes: Arc<Mutex<Vec<StatusChange>>>,
    _task: JoinSet<()>,
}

impl StatusWatcher {
    pub fn start(client: Client) -> Self {
        let (changes, mut task) = (Arc::default(), JoinSet::new());
        task.spawn(record_changes(client, Arc::clone(&changes)));
        Self { changes, _task: task }
    }

    pub fn list_changes(&self) -> Vec<StatusChange> {
        self.changes.lock().clone()
    }
}

async fn record_changes(client: Client, changes: Arc<Mutex<Vec<StatusChange>>>) {
    let mut statuses = HashMap::default();
    loop {
        for record in client.ledger().list_providers().await.unwrap_or_default() {
            if statuses.insert(record.provider, record.status).unwrap_or(ProviderStatus::Active) != record.status {
                let time_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
                changes.lock().push(StatusChange { time_ms, provider: record.provider, status: record.status });
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
