//! Measures a request's time without progress.
//!
//! A request makes progress while the connection completes the work that was queued before it, or its own. Later work
//! does not count, so a provider cannot hold one request back by serving others. Bytes count for the time that they
//! take at the minimum rate, so a slower transfer falls behind.

use std::ops::Range;
use std::time::Duration;

use crate::health::update_average;
use crate::timing::{MIN_BYTES_PER_SECOND, get_transfer_time};

/// The time that one answered request counts for. A message of one frame takes this long at the minimum rate.
const REQUEST_CREDIT: Duration = Duration::from_secs(1);
/// The interval between answers that is assumed until one is measured: half of a full frame's time on a slow link.
const INITIAL_ANSWER_INTERVAL: Duration = Duration::from_millis(128);
/// The time for which a download shows no progress on a slow link, because a TLS record is incomplete.
const MAX_RECORD_TIME: Duration = Duration::from_secs(1);
/// Chunked messages share the link with shorter ones that are queued later, so they may wait for this many times the
/// bytes before them.
const SHARING_FACTOR: u64 = 4;

/// The kinds of work that queue independently on a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lane {
    /// Counts requests of one frame that have had a response.
    Requests,
    /// Counts the chunk bytes that the provider has acknowledged.
    Upload,
    /// Counts the chunk bytes received.
    Download,
}

const LANES: [Lane; 3] = [Lane::Requests, Lane::Upload, Lane::Download];

/// The work of one connection.
#[derive(Debug, Default)]
pub(crate) struct Progress {
    /// By [`Lane`].
    counters: [Counter; 3],
    /// The moving average of the time from one answered request to the next, while any is pending.
    answer_interval: Option<Duration>,
    interval_start: Duration,
    /// The sum of [`Wait::whole_bytes`].
    pub pending_whole_bytes: u64,
}

#[derive(Debug, Default)]
struct Counter {
    completed: u64,
    /// An upper bound of the work that pending requests need.
    pending: u64,
    updated_at: Duration,
}

/// One request's position in the queues of its connection.
#[derive(Debug, Default)]
pub(crate) struct Wait {
    pub started_at: Duration,
    /// The time up to which the request has made progress.
    pub progress_at: Duration,
    /// True if chunks have counted as its progress.
    pub is_transfer: bool,
    /// By [`Lane`], the values of `completed` that are yet to count as its progress.
    credits: [Range<u64>; 3],
    amounts: [u64; 3],
    /// The length of an append that was sent in one frame.
    whole_bytes: u64,
}

impl Wait {
    /// Returns a wait that is in no queue.
    pub fn new(now: Duration) -> Self {
        Self { started_at: now, progress_at: now, ..Self::default() }
    }

    /// Returns the upload bytes that are yet to count as its progress.
    pub(super) fn upload_credit_mut(&mut self) -> &mut Range<u64> {
        &mut self.credits[Lane::Upload as usize]
    }
}

impl Progress {
    /// Queues a request that needs at most `amounts` of work, by [`Lane`].
    pub fn start_wait(&mut self, amounts: [u64; 3], now: Duration) -> Wait {
        if self.counters[Lane::Requests as usize].pending == 0 {
            self.interval_start = now;
        }
        let credits = LANES.map(|lane| {
            let (counter, amount) = (&mut self.counters[lane as usize], amounts[lane as usize]);
            counter.pending += amount;
            let factor = if lane == Lane::Requests { 1 } else { SHARING_FACTOR };
            counter.completed..counter.completed + if amount == 0 { 0 } else { factor * counter.pending }
        });
        Wait { started_at: now, progress_at: now, is_transfer: false, credits, amounts, whole_bytes: 0 }
    }

    /// Records that the request of `wait` is an append of `byte_count` bytes in one frame.
    pub fn add_whole_bytes(&mut self, wait: &mut Wait, byte_count: u64) {
        wait.whole_bytes += byte_count;
        self.pending_whole_bytes += byte_count;
    }

    /// Removes a request from the queues. Its `progress_at` no longer changes.
    pub fn end_wait(&mut self, wait: &mut Wait) {
        let amounts = std::mem::take(&mut wait.amounts);
        self.counters.iter_mut().zip(amounts).for_each(|(counter, amount)| counter.pending -= amount);
        wait.credits = Default::default();
        self.pending_whole_bytes -= std::mem::take(&mut wait.whole_bytes);
    }

    /// Records a request's first response.
    pub fn record_response(&mut self, wait: &mut Wait, now: Duration) {
        if wait.amounts[Lane::Requests as usize] > 0 {
            let interval = now - std::mem::replace(&mut self.interval_start, now);
            // Responses that arrive together are one sample.
            if !interval.is_zero() {
                self.answer_interval = Some(update_average(self.answer_interval, interval));
            }
            self.record_work(Lane::Requests, 1, now);
        }
        self.update_wait(wait);
        self.end_wait(wait);
        wait.progress_at = now;
    }

    pub fn record_work(&mut self, lane: Lane, amount: u64, now: Duration) {
        let counter = &mut self.counters[lane as usize];
        (counter.completed, counter.updated_at) = (counter.completed + amount, now);
    }

    /// Advances `wait.progress_at` by the work since the previous call.
    pub fn update_wait(&self, wait: &mut Wait) {
        let previous = wait.progress_at;
        for ((lane, counter), credit) in LANES.into_iter().zip(&self.counters).zip(&mut wait.credits) {
            let amount = counter.completed.min(credit.end).saturating_sub(credit.start);
            credit.start += amount;
            let time = match lane {
                Lane::Requests => REQUEST_CREDIT.saturating_mul(amount.try_into().unwrap_or(u32::MAX)),
                Lane::Upload | Lane::Download => get_transfer_time(amount, MIN_BYTES_PER_SECOND),
            };
            wait.is_transfer |= lane != Lane::Requests && amount > 0;
            wait.progress_at = wait.progress_at.max((previous + time).min(counter.updated_at));
        }
    }

    pub fn has_pending_upload(&self) -> bool {
        self.counters[Lane::Upload as usize].pending > 0
    }

    pub fn get_answer_interval(&self) -> Duration {
        self.answer_interval.unwrap_or(INITIAL_ANSWER_INTERVAL).min(REQUEST_CREDIT / 2)
    }

    /// Returns true if chunks may have moved in either direction at or after `time`.
    pub fn has_transferred_since(&self, time: Duration) -> bool {
        [(Lane::Upload, Duration::ZERO), (Lane::Download, MAX_RECORD_TIME)].into_iter().any(|(lane, delay)| {
            let counter = &self.counters[lane as usize];
            counter.completed > 0 && counter.pending > 0 && counter.updated_at + delay >= time
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn download_for_ten_seconds(bytes_per_second: u64) -> Duration {
        let mut progress = Progress::default();
        let mut wait = progress.start_wait([1, 0, 1 << 20], Duration::ZERO);
        for second in 1..=10 {
            progress.record_work(Lane::Download, bytes_per_second, Duration::from_secs(second));
            progress.update_wait(&mut wait);
        }
        wait.progress_at
    }

    #[test]
    fn transfer_below_the_minimum_rate_falls_behind() {
        assert_eq!(download_for_ten_seconds(4 * MIN_BYTES_PER_SECOND), Duration::from_secs(10));
        assert_eq!(download_for_ten_seconds(MIN_BYTES_PER_SECOND / 2), Duration::from_secs(5));
    }

    #[test]
    fn answers_to_later_requests_are_no_progress() {
        let mut progress = Progress::default();
        let mut withheld = progress.start_wait([1, 0, 0], Duration::ZERO);
        for now in (1..=100).map(|index| Duration::from_millis(100 * index)) {
            let mut later = progress.start_wait([1, 0, 0], now);
            progress.record_response(&mut later, now);
            progress.record_work(Lane::Download, 1 << 20, now);
            progress.update_wait(&mut withheld);
        }
        assert_eq!(withheld.progress_at, Duration::from_millis(100));
    }
}
