//! Limits the appends in progress to what the provider saves in about half a second.
//!
//! A longer queue adds no throughput. It makes clients time out and retry at other primaries, whose competing proposals
//! then cost more than the writes themselves. See journal/overload.md.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const TARGET_LATENCY: Duration = Duration::from_millis(500);
const ADJUSTMENT_INTERVAL: Duration = Duration::from_millis(250);
/// Without any saved append for this long, the limit grows: the slots are then held by buckets without a quorum.
const STALL_INTERVAL: Duration = Duration::from_secs(2);
/// An append counts toward the limit in its own generation and the next. An older one waits for a peer or the ledger
/// instead of this provider, and must not keep the appends of healthy buckets out. The shard's queue still bounds it.
const GENERATION_INTERVAL: Duration = Duration::from_secs(1);
const MIN_LIMIT: usize = 256;
const INITIAL_LIMIT: usize = 4096;
const MAX_LIMIT: usize = 1 << 20;
/// A stream with fewer pending appends than this may exceed the limit by half, so bulk writers cannot crowd it out.
const LIGHT_STREAM_APPEND_COUNT: usize = 16;

#[derive(Clone)]
pub(super) struct AppendLimiter(Arc<Mutex<State>>);

struct State {
    limit: usize,
    /// The pending appends of the current generation, and those of the previous one.
    pending_counts: [usize; 2],
    generation: usize,
    generation_start_time: Instant,
    interval: Interval,
}

/// What happened since the last adjustment.
struct Interval {
    start_time: Instant,
    saved_count: usize,
    /// Saved appends that took longer than half of the target, and longer than the target.
    slow_counts: [usize; 2],
    has_refused: bool,
}

/// One append's share of the limit, which is returned on drop.
pub(super) struct AppendSlot {
    limiter: AppendLimiter,
    generation: usize,
    start_time: Instant,
    saved_latency: Option<Duration>,
}

impl Default for AppendLimiter {
    fn default() -> Self {
        let now = Instant::now();
        Self(Arc::new(Mutex::new(State {
            limit: INITIAL_LIMIT,
            pending_counts: [0; 2],
            generation: 0,
            generation_start_time: now,
            interval: Interval::new(now),
        })))
    }
}

impl AppendLimiter {
    /// Returns the reads that one step of the shards admits. An append stays for about three steps, so a saturated
    /// provider serves about one read for three appends.
    pub fn get_read_quota(&self) -> usize {
        self.0.lock().limit / 8
    }

    /// Returns a slot for a stream that has `stream_append_count` pending appends, unless the provider is overloaded.
    pub fn admit_append(&self, stream_append_count: usize, now: Instant) -> Option<AppendSlot> {
        let state = &mut *self.0.lock();
        state.adjust_limit(now);
        state.advance_generation(now);
        let limit = if stream_append_count < LIGHT_STREAM_APPEND_COUNT { state.limit / 2 * 3 } else { state.limit };
        if state.count_pending() >= limit {
            state.interval.has_refused = true;
            return None;
        }
        state.pending_counts[0] += 1;
        Some(AppendSlot { limiter: self.clone(), generation: state.generation, start_time: now, saved_latency: None })
    }
}

impl State {
    fn count_pending(&self) -> usize {
        self.pending_counts.iter().sum()
    }

    fn advance_generation(&mut self, now: Instant) {
        if now >= self.generation_start_time + GENERATION_INTERVAL {
            self.pending_counts = [0, self.pending_counts[0]];
            (self.generation, self.generation_start_time) = (self.generation + 1, now);
        }
    }

    /// Uses the median, so that the few buckets of a failed peer do not lower the limit for the others.
    fn adjust_limit(&mut self, now: Instant) {
        let Interval { start_time, saved_count, slow_counts, has_refused } = self.interval;
        let duration = now.saturating_duration_since(start_time);
        if duration < if saved_count == 0 { STALL_INTERVAL } else { ADJUSTMENT_INTERVAL } {
            return;
        }
        let [is_near_target, is_above_target] = slow_counts.map(|count| 2 * count > saved_count);
        if is_above_target && self.count_pending() > MIN_LIMIT {
            let target_count = (saved_count as f64 * TARGET_LATENCY.div_duration_f64(duration)) as usize;
            self.limit = target_count.clamp(self.limit / 2, self.limit).max(MIN_LIMIT);
        } else if !is_near_target && (has_refused || self.limit < INITIAL_LIMIT) {
            self.limit = (self.limit + self.limit / 4).min(MAX_LIMIT);
        }
        self.interval = Interval::new(now);
    }
}

impl Interval {
    fn new(start_time: Instant) -> Self {
        Self { start_time, saved_count: 0, slow_counts: [0; 2], has_refused: false }
    }
}

impl AppendSlot {
    pub fn record_saved(mut self, now: Instant) {
        self.saved_latency = Some(now.saturating_duration_since(self.start_time));
    }
}

impl Drop for AppendSlot {
    fn drop(&mut self) {
        let state = &mut *self.limiter.0.lock();
        if let Some(count) = state.pending_counts.get_mut(state.generation - self.generation) {
            *count -= 1;
        }
        if let Some(latency) = self.saved_latency {
            state.interval.saved_count += 1;
            state.interval.slow_counts[0] += usize::from(latency > TARGET_LATENCY / 2);
            state.interval.slow_counts[1] += usize::from(latency > TARGET_LATENCY);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Offers unlimited load for 20 s to a queue that saves `rate` appends a second, and returns the queue.
    fn run_overload(limiter: &AppendLimiter, now: &mut Instant, rate: usize) -> VecDeque<AppendSlot> {
        let mut queue = VecDeque::new();
        for _ in 0..2000 {
            queue.extend(std::iter::from_fn(|| limiter.admit_append(LIGHT_STREAM_APPEND_COUNT, *now)));
            *now += Duration::from_millis(10);
            queue.drain(..rate / 100).for_each(|slot| slot.record_saved(*now));
        }
        queue
    }

    #[test]
    fn queue_follows_the_rate_at_which_appends_are_saved() {
        let (limiter, mut now) = (AppendLimiter::default(), Instant::now());
        for rate in [1_000, 40_000, 2_000] {
            let length = run_overload(&limiter, &mut now, rate).len();
            assert!((rate / 5..=rate * 3 / 5).contains(&length), "{length} appends wait at {rate} a second");
        }
    }

    #[test]
    fn light_stream_is_admitted_while_a_bulk_writer_is_refused() {
        let (limiter, now) = (AppendLimiter::default(), Instant::now());
        let slots: Vec<_> = std::iter::from_fn(|| limiter.admit_append(LIGHT_STREAM_APPEND_COUNT, now)).collect();
        assert_eq!(slots.len(), INITIAL_LIMIT);
        assert!(limiter.admit_append(0, now).is_some());
    }

    /// A quarter of 2,000 appends a second join a queue that saves 50 a second. The others are saved at once.
    #[test]
    fn appends_that_wait_for_an_overloaded_ledger_do_not_block_healthy_buckets() {
        let (limiter, mut now) = (AppendLimiter::default(), Instant::now());
        let (mut waiting_slots, mut refused_count) = (VecDeque::new(), 0);
        for index in 0..120_000 {
            now += Duration::from_micros(500);
            match limiter.admit_append(LIGHT_STREAM_APPEND_COUNT, now) {
                None => refused_count += 1,
                Some(slot) if index % 4 == 0 => waiting_slots.push_back(slot),
                Some(slot) => slot.record_saved(now),
            }
            if index % 40 == 0
                && let Some(slot) = waiting_slots.pop_front()
            {
                slot.record_saved(now);
            }
        }
        assert_eq!(refused_count, 0);
    }

    #[test]
    fn appends_that_never_finish_do_not_block_others() {
        let (limiter, now) = (AppendLimiter::default(), Instant::now());
        let _slots: Vec<_> = std::iter::from_fn(|| limiter.admit_append(LIGHT_STREAM_APPEND_COUNT, now)).collect();
        assert!(limiter.admit_append(LIGHT_STREAM_APPEND_COUNT, now + STALL_INTERVAL).is_some());
    }
}
