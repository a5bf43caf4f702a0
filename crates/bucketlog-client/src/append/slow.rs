//! Hands the receipts of slow appends to the watcher, so that a prompt append costs it nothing.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::client::Shared;
use crate::disputes::WATCH_DELAY;

const SCAN_INTERVAL: Duration = Duration::from_millis(500);

pub(super) async fn watch_slow_appends(shared: Arc<Shared>) {
    let table = &shared.appender.table;
    loop {
        sleep(SCAN_INTERVAL).await;
        let latest_deadline = Instant::now() + shared.config.append_timeout;
        let append_ids = table
            .filter_appends(|pending| pending.deadline + WATCH_DELAY <= latest_deadline && !pending.job.is_watched());
        let get_job = |id| Some(table.lock_shard(id).get(&id)?.job.clone());
        append_ids.into_iter().filter_map(get_job).for_each(|job| job.watch_receipts(&shared));
    }
}
