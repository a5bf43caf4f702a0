//! Reads the whole store once per `scrub_interval`, so that damage is repaired before an audit finds it, and writes the footers.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_protocol::StorageError;
use bucketlog_store::{ScrubCursor, ScrubStep, Store};
use tokio::time::{Instant, sleep, sleep_until, timeout};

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
/// Exceeds the read of one segment within the disk's budget.
const STEP_TIMEOUT: Duration = Duration::from_mins(2);

/// The store keeps what the scrub finds, for [`super::repair`].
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
        if step.is_pass_complete || tick_index % SAVE_TICK_COUNT == 0 {
            metadata::save_scrub_cursor(&session.store, &cursor)?;
        }
        if step.is_pass_complete {
            sleep(pause).await;
        }
    }
    Ok(())
}

/// Each bulk disk has its own task, so the disks are read in parallel, and one that hangs delays no other.
pub(super) async fn scrub_bulk_disk(session: Arc<Session>, disk_index: usize) -> Result<(), SessionError> {
    let interval = session.node.config.scrub_interval;
    let pause = MAX_PAUSE_AFTER_PASS.min(interval / 2);
    if interval.is_zero() {
        return Ok(());
    }
    loop {
        let (store, start_time) = (session.store.clone(), Instant::now());
        let (step, live_bytes) = run_blocking(move || {
            store.scrub_blobs(disk_index).map(|step| (step, store.list_disks()[disk_index + 1].live_bytes))
        })
        .await?;
        session.audits.counters.scrubbed_bytes.add(step.byte_count as usize);
        let bytes_per_second = (live_bytes as f64 / (interval - pause).as_secs_f64()).max(MIN_BYTES_PER_TICK as f64);
        let duration = Duration::from_secs_f64(step.byte_count as f64 / bytes_per_second);
        sleep_until(start_time + duration + if step.is_pass_complete { pause } else { Duration::ZERO }).await;
    }
}

pub(super) async fn write_footers(session: Arc<Session>) -> Result<(), SessionError> {
    loop {
        if run_disk_step(&session, Store::update_footers).await?.is_none() {
            sleep(TICK_INTERVAL).await;
        }
    }
}

/// Returns `None` if nothing was due, or if the step has not ended in time. It then keeps its thread until the disk answers.
pub(super) async fn run_disk_step(
    session: &Session,
    run_step: fn(&Store) -> Result<Option<ScrubStep>, StorageError>,
) -> Result<Option<ScrubStep>, StorageError> {
    let store = session.store.clone();
    timeout(STEP_TIMEOUT, run_blocking(move || run_step(&store))).await.unwrap_or(Ok(None))
}
