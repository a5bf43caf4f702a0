//! Limits the unacknowledged bytes of uploads, so that a small message never waits long behind them.
//!
//! The kernel would accept megabytes, which take minutes on a slow link. The window is the number of bytes that the
//! link delivers in the target delay. journal/client-slow-links.md has the windows that were measured.

use std::collections::VecDeque;
use std::time::Duration;

use crate::timing::{SLOW_LINK_BYTES_PER_SECOND, get_transfer_time};

/// It fits in a queue of 200 ms at 256 kbit/s.
const MIN_WINDOW_BYTES: u64 = 2 * MIN_PART_BYTES;
const INITIAL_WINDOW_BYTES: u64 = 32 << 10;
const FAST_WINDOW_BYTES: u64 = 128 << 10;
const MAX_WINDOW_BYTES: u64 = 16 << 20;
/// The target delay in round trips is the round trip divided by this, within `DELAY_FACTORS`. On a short path that
/// keeps the link's queue nearly empty. On a long one, a window that limited TCP would cost seconds at the start and
/// after each loss.
const DELAY_FACTOR_UNIT: Duration = Duration::from_millis(100);
const DELAY_FACTORS: (f64, f64) = (1.1, 6.0);
/// It covers the scheduling delays of a nearby provider.
const MIN_TARGET_DELAY: Duration = Duration::from_millis(100);
const MAX_BASE_DELAY_STEP: Duration = Duration::from_millis(25);
/// The window is written in up to this many equal parts, each of which is acknowledged separately.
const MAX_PART_COUNT: u64 = 8;
const FIRST_PART_BYTES: u64 = 1 << 10;
/// Two TCP segments.
const MIN_PART_BYTES: u64 = 2_800;
const MAX_PART_BYTES: u64 = 256 << 10;
/// A smaller window means a slow link, or a round trip that has grown beyond the target delay. A probe tells which.
const SMALL_WINDOW_BYTES: u64 = MAX_PART_COUNT * MIN_PART_BYTES;
/// The least and the most parts of a small window between two probes. A probe is like the first part, and is sent alone.
const PROBE_INTERVALS: (u32, u32) = (8, 512);
/// A probe also measures a loss or the queue of other connections. So it raises the target delay only to this multiple of
/// its own, of which at most `MAX_PROBED_DELAY` counts.
const PROBED_DELAY_FACTOR: f64 = 1.5;
const MAX_PROBED_DELAY: Duration = Duration::from_millis(800);

#[derive(Debug)]
pub(crate) struct SendWindow {
    window_bytes: u64,
    sent_bytes: u64,
    acknowledged_bytes: u64,
    parts: VecDeque<Part>,
    /// The shortest delay of an acknowledgement since the window was last at its minimum.
    base_delay: Duration,
    /// The parts that a small window has had acknowledged since the latest probe, and the number that causes the next.
    small_part_count: u32,
    probe_interval: u32,
}

#[derive(Debug)]
struct Part {
    /// The value of `sent_bytes` after this part.
    end: u64,
    /// The unacknowledged bytes up to `end` when it was sent.
    flight_bytes: u64,
    sent_at: Duration,
    is_probe: bool,
}

impl Default for SendWindow {
    fn default() -> Self {
        Self {
            window_bytes: INITIAL_WINDOW_BYTES,
            sent_bytes: 0,
            acknowledged_bytes: 0,
            parts: VecDeque::new(),
            base_delay: Duration::MAX,
            small_part_count: 0,
            probe_interval: PROBE_INTERVALS.0,
        }
    }
}

impl SendWindow {
    /// Returns the most chunk bytes to write now, which may be 0.
    pub fn get_part_length(&self) -> usize {
        if self.is_probe_due() {
            return if self.parts.is_empty() { FIRST_PART_BYTES as usize } else { 0 };
        }
        let free_bytes = self.window_bytes.saturating_sub(self.sent_bytes - self.acknowledged_bytes);
        // The first part is short, so that its delay is close to the round trip.
        let part_bytes = if self.sent_bytes == 0 { FIRST_PART_BYTES } else { get_part_bytes(self.window_bytes) };
        if free_bytes < MIN_PART_BYTES / 2 { 0 } else { free_bytes.min(part_bytes) as usize }
    }

    /// Returns true if acknowledgements have shown the link to be so fast that whole frames need no window.
    pub fn is_fast(&self) -> bool {
        self.window_bytes >= FAST_WINDOW_BYTES
    }

    /// Records that the chunks written so far have `total_bytes`.
    pub fn record_write(&mut self, total_bytes: u64, now: Duration) {
        if total_bytes > std::mem::replace(&mut self.sent_bytes, total_bytes) {
            let flight_bytes = total_bytes - self.acknowledged_bytes;
            self.parts.push_back(Part { end: total_bytes, flight_bytes, sent_at: now, is_probe: self.is_probe_due() });
        }
    }

    /// Records the provider's claim that it has received `total_bytes`. Returns the number of new bytes.
    pub fn record_acknowledgement(&mut self, total_bytes: u64, now: Duration) -> u64 {
        let total_bytes = total_bytes.clamp(self.acknowledged_bytes, self.sent_bytes);
        while let Some(part) = self.parts.pop_front_if(|part| part.end <= total_bytes) {
            let delay = (now - part.sent_at).max(Duration::from_micros(1));
            if part.is_probe {
                self.record_probe(delay);
                continue;
            }
            self.resize_window(part.flight_bytes, delay);
            if self.window_bytes < SMALL_WINDOW_BYTES {
                self.small_part_count += 1;
            } else {
                (self.small_part_count, self.probe_interval) = (0, PROBE_INTERVALS.0);
            }
        }
        total_bytes - std::mem::replace(&mut self.acknowledged_bytes, total_bytes)
    }

    fn is_probe_due(&self) -> bool {
        self.small_part_count >= self.probe_interval
    }

    fn record_probe(&mut self, delay: Duration) {
        let target_delay = delay.min(MAX_PROBED_DELAY).mul_f64(PROBED_DELAY_FACTOR);
        let base_delay = DELAY_FACTOR_UNIT.mul_f64(target_delay.div_duration_f64(DELAY_FACTOR_UNIT).sqrt());
        self.base_delay = delay.min(self.base_delay.max(base_delay));
        (self.small_part_count, self.probe_interval) = (0, (4 * self.probe_interval).min(PROBE_INTERVALS.1));
    }

    fn resize_window(&mut self, flight_bytes: u64, delay: Duration) {
        // At the minimum window, a delay that no slow link explains means that the path has changed.
        let is_minimal = self.window_bytes.max(flight_bytes) < MIN_WINDOW_BYTES + MIN_PART_BYTES;
        let min_delay = if is_minimal {
            delay.saturating_sub(get_transfer_time(flight_bytes, SLOW_LINK_BYTES_PER_SECOND))
        } else {
            Duration::ZERO
        };
        // It rises in steps, because the recovery from a loss also delays a few acknowledgements.
        self.base_delay = self.base_delay.min(delay);
        self.base_delay = min_delay.clamp(self.base_delay, self.base_delay + MAX_BASE_DELAY_STEP);
        let factor = self.base_delay.div_duration_f64(DELAY_FACTOR_UNIT).clamp(DELAY_FACTORS.0, DELAY_FACTORS.1);
        let target_delay = self.base_delay.mul_f64(factor).max(MIN_TARGET_DELAY);
        let get_bytes = |time: Duration| (flight_bytes as f64 * time.div_duration_f64(delay)) as u64;
        // The delay includes the part's own transmission. If TCP paces that at the rate which the window allows, as BBR
        // does, the window grows only if it has room for a further part.
        let paced_bytes = get_bytes(self.base_delay.mul_f64(DELAY_FACTORS.0)) + get_part_bytes(flight_bytes);
        let target_bytes = get_bytes(target_delay).max(paced_bytes);
        // A short delay with few bytes in flight shows only a lower bound of the link's rate.
        let window_bytes = if flight_bytes < target_bytes { self.window_bytes.max(target_bytes) } else { target_bytes };
        self.window_bytes = window_bytes.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    }
}

fn get_part_bytes(window_bytes: u64) -> u64 {
    (window_bytes / (window_bytes / MIN_PART_BYTES).clamp(2, MAX_PART_COUNT)).min(MAX_PART_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Uploads for 60 s over a link with an unbounded queue. Returns its utilization and the longest queueing delay.
    fn simulate_upload(window: &mut SendWindow, bytes_per_second: u64, round_trip: Duration) -> (f64, Duration) {
        let (mut now, mut link_free_at, mut max_delay) = (Duration::ZERO, Duration::ZERO, Duration::ZERO);
        let (first_bytes, mut acknowledgements) = (window.sent_bytes, VecDeque::new());
        loop {
            while now.as_secs() < 60
                && let length @ 1.. = window.get_part_length() as u64
            {
                window.record_write(window.sent_bytes + length, now);
                link_free_at = link_free_at.max(now) + get_transfer_time(length, bytes_per_second);
                max_delay = max_delay.max(link_free_at - now);
                acknowledgements.push_back((link_free_at + round_trip, window.sent_bytes));
            }
            let Some((time, total_bytes)) = acknowledgements.pop_front() else { break };
            now = time;
            window.record_acknowledgement(total_bytes, now);
        }
        (get_transfer_time(window.sent_bytes - first_bytes, bytes_per_second).div_duration_f64(now), max_delay)
    }

    #[test]
    fn window_fills_every_link_and_keeps_its_queue_short() {
        for bytes_per_second in [32_000, 125_000, 2_500_000] {
            for round_trip in [50, 100, 600].map(Duration::from_millis) {
                let (utilization, max_delay) =
                    simulate_upload(&mut SendWindow::default(), bytes_per_second, round_trip);
                let initial_delay = get_transfer_time(INITIAL_WINDOW_BYTES, bytes_per_second);
                let limit = (round_trip.mul_f64(DELAY_FACTORS.1) + MIN_TARGET_DELAY).max(initial_delay);
                assert!(
                    utilization > 0.9 && max_delay <= limit,
                    "{bytes_per_second}, {round_trip:?}: {utilization}, {max_delay:?}"
                );
            }
        }
    }

    #[test]
    fn window_grows_if_tcp_paces_at_the_rate_that_it_allows() {
        let round_trip = Duration::from_millis(100);
        let mut window = SendWindow { window_bytes: MIN_WINDOW_BYTES, base_delay: round_trip, ..SendWindow::default() };
        for _ in 0..100 {
            let (flight_bytes, part_bytes) = (window.window_bytes, get_part_bytes(window.window_bytes));
            window.resize_window(flight_bytes, round_trip * flight_bytes as u32 / (flight_bytes - part_bytes) as u32);
        }
        assert!(window.window_bytes > 1 << 20, "{window:?}");
    }

    #[test]
    fn window_recovers_after_the_round_trip_grows_slightly() {
        let mut window = SendWindow::default();
        simulate_upload(&mut window, 500_000, Duration::from_millis(10));
        let (utilization, _) = simulate_upload(&mut window, 500_000, Duration::from_millis(150));
        assert!(utilization > 0.8, "the link's utilization is {utilization}");
    }

    #[test]
    fn window_recovers_after_any_increase_of_a_short_round_trip() {
        for first_ms in (0..=80).step_by(20) {
            for second_ms in (first_ms..=800).step_by(20) {
                let mut window = SendWindow::default();
                simulate_upload(&mut window, 500_000, Duration::from_millis(first_ms));
                let (utilization, _) = simulate_upload(&mut window, 500_000, Duration::from_millis(second_ms));
                assert!(utilization > 0.7, "from {first_ms} to {second_ms} ms, the utilization is {utilization}");
            }
        }
    }

    #[test]
    fn window_recovers_after_the_round_trip_grows() {
        let mut window = SendWindow::default();
        simulate_upload(&mut window, 500_000, Duration::from_millis(10));
        let (utilization, _) = simulate_upload(&mut window, 500_000, Duration::from_millis(600));
        assert!(utilization > 0.8, "{utilization}");
    }
}
