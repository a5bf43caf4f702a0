//! Reads the whole store once per `scrub_interval`, and repairs damaged entries before an audit finds them.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_store::ScrubCursor;
use tokio::time::sleep;

use super::{TICK_INTERVAL, create_ticker};
use crate::error::SessionError;
use crate::metadata;
use crate::node::run_blocking;
use crate::session::Session;

/// A small store is read at this rate, and so more often than the interval requires.
const MIN_BYTES_PER_TICK: u64 = 64 << 10;
/// The cursor is saved this often, so that restarts do not keep the scrub from reaching the end.
const SAVE_TICK_COUNT: u64 = 60;
const MAX_PAUSE_AFTER_PASS: Duration = Duration::from_secs(60);

pub(super) async fn scrub_store(session: Arc<Session>) -> Result<(), SessionError> {
    let interval = session.node.config.scrub_interval;
    if interval.is_zero() {
        return Ok(());
    }
    let pause = MAX_PAUSE_AFTER_PASS.min(interval / 2);
    let (mut ticker, mut cursor): (_, ScrubCursor) = (create_ticker(), metadata::load_scrub_cursor(&session.store)?);
    for tick_index in 1.. {
        ticker.tick().await;
        let store = session.store.clone();
        let bytes_per_tick = store.count_scrub_bytes() as f64 * TICK_INTERVAL.div_duration_f64(interval - pause);
        let max_bytes = (bytes_per_tick as u64).max(MIN_BYTES_PER_TICK);
        let step;
        (step, cursor) =
            run_blocking(move || store.scrub_entries(&mut cursor, max_bytes).map(|step| (step, cursor))).await?;
        session.audits.counters.scrubbed_bytes.add(step.byte_count as usize);
        for (bucket, sequence) in step.damaged {
            if !matches!(session.reader.background_threads.repair_entry(&session, bucket, sequence).await, Ok(true)) {
                tracing::error!(%bucket, sequence, "no peer supplied a damaged entry; the next read or scrub retries");
            }
        }
        if step.is_pass_complete || tick_index % SAVE_TICK_COUNT == 0 {
            metadata::save_scrub_cursor(&session.store, &cursor)?;
        }
        if step.is_pass_complete {
            sleep(pause).await;
        }
    }
    Ok(())
}
