//! Measures how much load adds to the latency of appends. That includes the load of the other primaries.

use super::MAX_DEVICE_DELAY_US;

/// The median is that of this many saves, so the few buckets of a failed peer do not move it.
const SAMPLE_COUNT: usize = 64;
const UPDATE_INTERVAL_US: u64 = 25_000;
/// The times over which the two rates of saves are averaged.
const RATE_INTERVALS_US: [f64; 2] = [200_000.0, 2_000_000.0];
/// If refusals have lowered the rate to this share of an overload's highest, the delay that remains is no queue.
const MIN_QUEUED_RATE_SHARE: f64 = 0.7;
/// This many pending appends are no queue, however long they take.
const MAX_UNQUEUED_COUNT: usize = 32;
/// No distance between primaries explains a longer latency.
const MAX_BASELINE_US: u64 = 400_000;
/// The baseline falls at once, and rises by the elapsed time divided by these: without a queue, and without an overload.
const UNQUEUED_RISE_DIVISOR: u64 = 5;
const RISE_DIVISOR: u64 = 100;
/// An overload ends this long after the latest excessive delay.
const OVERLOAD_MEMORY_US: u64 = 3_000_000;

pub(super) struct QueueDelay {
    /// A ring, whose next index follows from `save_count`.
    latencies_us: [u64; SAMPLE_COUNT],
    save_count: u64,
    /// The time of the latest update of the fields below, and `save_count` then.
    update: (u64, u64),
    /// By `RATE_INTERVALS_US`.
    saves_per_second: [f64; 2],
    /// The highest of the second of those since the overload began.
    peak_saves_per_second: f64,
    median_us: u64,
    /// The median without load.
    baseline_us: u64,
    overload_end_us: u64,
}

impl QueueDelay {
    pub fn new(now_us: u64) -> Self {
        Self {
            latencies_us: [0; SAMPLE_COUNT],
            save_count: 0,
            update: (now_us, 0),
            saves_per_second: [0.0; 2],
            peak_saves_per_second: 0.0,
            median_us: 0,
            baseline_us: MAX_BASELINE_US,
            overload_end_us: 0,
        }
    }

    pub fn get_save_rate(&self) -> f64 {
        self.saves_per_second[0]
    }

    /// The median is a queue's length late, so the result falls as soon as `pending_count` does.
    pub fn get_delay_us(&self, pending_count: usize) -> u64 {
        let drain_us = (1e6 * pending_count as f64 / self.get_save_rate()) as u64;
        if pending_count > MAX_UNQUEUED_COUNT {
            self.median_us.min(drain_us).saturating_sub(self.baseline_us)
        } else {
            0
        }
    }

    pub fn record_save(&mut self, latency_us: u64, pending_count: usize, now_us: u64) {
        self.latencies_us[(self.save_count % SAMPLE_COUNT as u64) as usize] = latency_us;
        self.save_count += 1;
        let elapsed_us = now_us.saturating_sub(self.update.0);
        if elapsed_us < UPDATE_INTERVAL_US {
            return;
        }
        let new_count = self.save_count - std::mem::replace(&mut self.update, (now_us, self.save_count)).1;
        for (rate, interval_us) in self.saves_per_second.iter_mut().zip(RATE_INTERVALS_US) {
            *rate = (*rate * interval_us + 1e6 * new_count as f64) / (interval_us + elapsed_us as f64);
        }
        let (mut latencies_us, count) = (self.latencies_us, self.save_count.min(SAMPLE_COUNT as u64) as usize);
        self.median_us = *latencies_us[..count].select_nth_unstable(count / 2).1;
        if self.get_delay_us(pending_count) > MAX_DEVICE_DELAY_US {
            self.overload_end_us = now_us + OVERLOAD_MEMORY_US;
        }
        let (is_overloaded, rate) = (now_us < self.overload_end_us, self.saves_per_second[1]);
        self.peak_saves_per_second = if is_overloaded { self.peak_saves_per_second.max(rate) } else { rate };
        let is_queued =
            pending_count > MAX_UNQUEUED_COUNT && rate >= MIN_QUEUED_RATE_SHARE * self.peak_saves_per_second;
        let rise_us = match (is_queued, is_overloaded) {
            (false, _) => elapsed_us / UNQUEUED_RISE_DIVISOR,
            (true, false) => elapsed_us / RISE_DIVISOR,
            (true, true) => 0,
        };
        self.baseline_us = (self.baseline_us + rise_us).min(self.median_us).min(MAX_BASELINE_US);
    }
}
