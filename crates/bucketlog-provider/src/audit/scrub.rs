//! Reads the whole store once per `scrub_interval`, so that damage is repaired before an audit finds it, and writes the footers.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_protocol::StorageError;
use bucketlog_store::{ScrubStep, Store};
use tokio::time::{Instant, Interval, sleep, timeout};

use super::{TICK_INTERVAL, create_ticker};
use crate::blocking::run_blocking;
use crate::error::SessionError;
use crate::metadata;
use crate::session::Session;

/// A scan reads 2 MiB at a time, so a smaller step would read much more than it verifies.
const MIN_STEP_BYTES: u64 = 8 << 20;
/// The cursor is saved this often, so that restarts do not keep the scrub from reaching the end.
const SAVE_INTERVAL: Duration = Duration::from_secs(60);
/// A pass is paced to end after this share of `scrub_interval`, since the disk's budget may delay it.
const PASS_PERCENT: u32 = 90;
/// Exceeds the read of one segment within the disk's budget.
const STEP_TIMEOUT: Duration = Duration::from_mins(2);

/// The store keeps what the scrub finds, for [`super::repair`].
pub(super) async fn scrub_store(session: Arc<Session>) -> Result<(), SessionError> {
    let interval = session.node.config.scrub_interval;
    if interval.is_zero() {
        return Ok(());
    }
    let (mut cursor, mut save_time) = (metadata::load_scrub_cursor(&session.store)?, Instant::now());
    let mut pacer = ScrubPacer::new(interval);
    loop {
        let max_bytes = pacer.wait_for_step(|| session.store.count_scrub_bytes()).await.max(MIN_STEP_BYTES);
        let (store, step);
        store = session.store.clone();
        (step, cursor) =
            run_blocking(move || store.scrub_entries(&mut cursor, max_bytes).map(|step| (step, cursor))).await?;
        session.audits.counters.scrubbed_bytes.add(step.byte_count as usize);
        pacer.record_step(step.byte_count + step.index_bytes);
        if step.is_pass_complete || Instant::now() >= save_time {
            metadata::save_scrub_cursor(&session.store, &cursor)?;
            save_time = Instant::now() + SAVE_INTERVAL;
        }
    }
}

/// Each bulk disk has its own task, so the disks are read in parallel, and one that hangs delays no other.
pub(super) async fn scrub_bulk_disk(session: Arc<Session>, disk_index: usize) -> Result<(), SessionError> {
    let interval = session.node.config.scrub_interval;
    if interval.is_zero() {
        return Ok(());
    }
    let mut pacer = ScrubPacer::new(interval);
    loop {
        // A list of the disks reads the row of each segment, so it is not repeated while the pacer waits.
        let (store, mut live_bytes) = (session.store.clone(), None);
        let count_bytes = || store.list_disks()[disk_index + 1].live_bytes;
        pacer.wait_for_step(|| *live_bytes.get_or_insert_with(count_bytes)).await;
        let step = run_blocking(move || store.scrub_blobs(disk_index)).await?;
        session.audits.counters.scrubbed_bytes.add(step.byte_count as usize);
        pacer.record_step(step.byte_count);
    }
}

/// Spreads the steps of a pass over its interval.
struct ScrubPacer {
    pass_duration: Duration,
    ticker: Interval,
    tick_time: Instant,
    /// Negative while the steps so far are ahead of the schedule.
    due_bytes: f64,
}

impl ScrubPacer {
    fn new(interval: Duration) -> Self {
        let pass_duration = interval / 100 * PASS_PERCENT;
        Self { pass_duration, ticker: create_ticker(), tick_time: Instant::now(), due_bytes: 0.0 }
    }

    /// Returns the bytes that are due. `count_bytes` returns the current length of a pass.
    async fn wait_for_step(&mut self, mut count_bytes: impl FnMut() -> u64) -> u64 {
        while self.due_bytes <= 0.0 {
            self.ticker.tick().await;
            let elapsed_time = Instant::now() - std::mem::replace(&mut self.tick_time, Instant::now());
            let pass_bytes = count_bytes().max(1) as f64;
            let added_bytes = pass_bytes * elapsed_time.div_duration_f64(self.pass_duration).min(1.0);
            // The store may have shrunk since the last step.
            self.due_bytes = self.due_bytes.max(-pass_bytes) + added_bytes;
        }
        self.due_bytes as u64
    }

    fn record_step(&mut self, byte_count: u64) {
        // A step that reads nothing has reached the end, and leaves nothing to catch up on.
        self.due_bytes = if byte_count == 0 { 0.0 } else { self.due_bytes - byte_count as f64 };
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn steps_read_a_store_of_any_size_about_once_per_interval() {
        let interval = Duration::from_hours(1);
        for (pass_bytes, step_bytes) in [(1 << 20, 1 << 20), (1 << 30, 8 << 20), (1 << 40, 128 << 20)] {
            let (mut pacer, start_time, mut read_bytes) = (ScrubPacer::new(interval), Instant::now(), 0);
            while read_bytes < 3 * pass_bytes {
                pacer.wait_for_step(|| pass_bytes).await;
                pacer.record_step(step_bytes);
                read_bytes += step_bytes;
            }
            pacer.wait_for_step(|| pass_bytes).await;
            assert!((interval * 5 / 2..interval * 3).contains(&start_time.elapsed()), "{pass_bytes}");
        }
    }
}
