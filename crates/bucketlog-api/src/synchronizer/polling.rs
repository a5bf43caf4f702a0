//! Notices what other processes have stored, and what a cancelled call has stored without a notification.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use bucketlog_runtime::time::{Instant, sleep};

use super::{Synchronizer, TAKEOVER_DELAY, update_status};

const POLL_INTERVAL: Duration = Duration::from_millis(1500);

impl Synchronizer {
    /// The flushes report the errors of the store.
    pub(super) async fn poll_store(&self) -> Infallible {
        // The time since which each editor has had a queued edit without a takeover.
        let mut start_times = BTreeMap::<String, Instant>::new();
        loop {
            sleep(POLL_INTERVAL).await;
            self.follow_stored_bucket().await;
            self.report_late_writes().await;
            let Ok(keys) = self.get_current().vault.list_queue_keys().await else { continue };
            if !keys.iter().eq(start_times.keys()) {
                update_status(&self.status, |_| {});
            }
            let now = Instant::now();
            start_times = keys.into_iter().map(|key| (key.clone(), *start_times.get(&key).unwrap_or(&now))).collect();
            if start_times.values().any(|start_time| *start_time + TAKEOVER_DELAY <= now) {
                start_times.values_mut().for_each(|start_time| *start_time = now);
                self.takeovers.send_replace(());
            }
        }
    }

    /// Moves to the bucket that another process has selected after an import.
    pub(super) async fn follow_stored_bucket(&self) {
        let current_index = self.current.borrow().bucket_index;
        if let Ok(Some(index)) = self.account.load_bucket_index().await
            && index != current_index
            && let Ok(opened) = self.account.open_bucket(index).await
            && self.current.borrow().bucket_index == current_index
        {
            self.current.send_replace(opened);
        }
    }
}
