//! A token bucket whose rate follows an overload signal.
//!
//! A closed gate has its minimum rate. The signal is late, so an open one admits only twice its recent average for a
//! while, or else the whole backlog would enter before the gate closes again.

use std::ops::Range;

/// The bucket holds the tokens of this many seconds.
const BURST_SECONDS: f64 = 0.2;
/// The time over which admissions are averaged.
const AVERAGE_SECONDS: f64 = 1.0;
const GROWTH_FACTOR: f64 = 2.0;
/// The maximum rate returns this long after the gate was last closed, or has last refused for that reason.
const RECOVERY_US: u64 = 2_000_000;

pub(super) struct RateGate {
    /// It is negative while work waits.
    token_count: f64,
    average_rate: f64,
    update_us: u64,
    recovery_end_us: u64,
}

impl Default for RateGate {
    fn default() -> Self {
        Self { token_count: f64::INFINITY, average_rate: 0.0, update_us: 0, recovery_end_us: 0 }
    }
}

impl RateGate {
    /// Returns the time that the work must wait, or `None` to refuse it. It may wait only for the maximum of `rates`.
    pub fn try_admit(&mut self, is_closed: bool, rates: Range<f64>, max_wait_us: u64, now_us: u64) -> Option<u64> {
        let elapsed_seconds = now_us.saturating_sub(self.update_us) as f64 / 1e6;
        self.update_us = self.update_us.max(now_us);
        self.average_rate *= (-elapsed_seconds / AVERAGE_SECONDS).exp();
        let is_restricted = is_closed || now_us < self.recovery_end_us;
        let rate = match is_restricted {
            true if is_closed => rates.start,
            true => (GROWTH_FACTOR * self.average_rate.max(rates.start)).min(rates.end),
            false => rates.end,
        };
        let token_count = if is_restricted { self.token_count.max(0.0) } else { self.token_count };
        self.token_count = (token_count + rate * elapsed_seconds).min(rate * BURST_SECONDS);
        let wait_us = (1e6 * (1.0 - self.token_count) / rate).ceil() as u64;
        let is_admitted = wait_us <= if is_restricted { 0 } else { max_wait_us };
        if is_closed || (is_restricted && !is_admitted) {
            self.recovery_end_us = now_us + RECOVERY_US;
        }
        if is_admitted {
            self.token_count -= 1.0;
            self.average_rate += 1.0 / AVERAGE_SECONDS;
        }
        is_admitted.then_some(wait_us)
    }

    pub fn return_token(&mut self) {
        self.token_count += 1.0;
    }
}
