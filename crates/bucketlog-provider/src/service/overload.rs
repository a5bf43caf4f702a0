//! Limits the appends in progress to what the provider saves in about half a second.
//!
//! A longer queue adds no throughput. It makes clients time out and retry at other primaries, whose competing proposals
//! then cost more than the writes themselves. See journal/overload.md.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_rpc::Source;
use foldhash::HashMap;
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
/// Longer blobs have a limit of their own, so uploads and small writes each keep a share.
const MAX_SMALL_BLOB_BYTES: usize = 128 << 10;
/// Such a blob counts as one append for each this many bytes.
const BULK_UNIT_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(super) struct AppendLimiter {
    small: Arc<Mutex<State>>,
    bulk: Arc<Mutex<State>>,
}

struct State {
    limit: usize,
    /// The pending appends of the current generation, and those of the previous one.
    pending_counts: [usize; 2],
    /// The pending appends of each source that has any, whatever their age.
    source_counts: HashMap<Source, usize>,
    generation: usize,
    generation_start_time: Instant,
    interval: Interval,
    /// When a light stream was last refused, which bulk writers alone cannot cause.
    light_refusal_time: Option<Instant>,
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
    state: Arc<Mutex<State>>,
    source: Source,
    weight: usize,
    generation: usize,
    start_time: Instant,
    saved_latency: Option<Duration>,
}

impl Default for State {
    fn default() -> Self {
        let now = Instant::now();
        Self {
            limit: INITIAL_LIMIT,
            pending_counts: [0; 2],
            source_counts: HashMap::default(),
            generation: 0,
            generation_start_time: now,
            interval: Interval::new(now),
            light_refusal_time: None,
        }
    }
}

impl AppendLimiter {
    /// Returns the reads that one step of the shards admits. An append stays for about three steps, so a saturated
    /// provider serves about one read for three appends.
    pub fn get_read_quota(&self) -> usize {
        self.small.lock().limit / 8
    }

    pub fn is_refusing_devices(&self, now: Instant) -> bool {
        self.small.lock().light_refusal_time.is_some_and(|time| now < time + TARGET_LATENCY)
    }

    /// Returns a slot for a stream that has `stream_append_count` pending appends, unless the provider is overloaded.
    pub fn admit_append(
        &self,
        source: Source,
        blob_length: usize,
        stream_append_count: usize,
        now: Instant,
    ) -> Option<AppendSlot> {
        let (shared, weight) = if blob_length > MAX_SMALL_BLOB_BYTES {
            (&self.bulk, blob_length / BULK_UNIT_BYTES)
        } else {
            (&self.small, 1)
        };
        let state = &mut *shared.lock();
        if !state.check_capacity(source, stream_append_count < LIGHT_STREAM_APPEND_COUNT, now) {
            return None;
        }
        state.pending_counts[0] += weight;
        *state.source_counts.entry(source).or_default() += weight;
        Some(AppendSlot {
            state: shared.clone(),
            source,
            weight,
            generation: state.generation,
            start_time: now,
            saved_latency: None,
        })
    }

    /// Returns false if an upload should be refused before it is received. It leaves a light stream's margin unused, so
    /// that an accepted upload is rarely refused at its end.
    pub fn check_upload(&self, source: Source, length: usize, now: Instant) -> bool {
        length <= MAX_SMALL_BLOB_BYTES || self.bulk.lock().check_capacity(source, false, now)
    }
}

impl State {
    fn check_capacity(&mut self, source: Source, is_light_stream: bool, now: Instant) -> bool {
        self.adjust_limit(now);
        self.advance_generation(now);
        // One source can open any number of light streams, so a source below its equal share is admitted in any case.
        let source_count = self.source_counts.get(&source).copied().unwrap_or(0);
        let is_below_share = source_count < self.limit / (self.source_counts.len() + 1);
        let has_capacity =
            is_below_share || self.count_pending() < if is_light_stream { self.limit / 2 * 3 } else { self.limit };
        self.interval.has_refused |= !has_capacity;
        if is_light_stream && !has_capacity {
            self.light_refusal_time = Some(now);
        }
        has_capacity
    }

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
        let state = &mut *self.state.lock();
        if let Some(count) = state.pending_counts.get_mut(state.generation - self.generation) {
            *count -= self.weight;
        }
        if let Entry::Occupied(mut count) = state.source_counts.entry(self.source) {
            *count.get_mut() -= self.weight;
            if *count.get() == 0 {
                count.remove();
            }
        }
        if let Some(latency) = self.saved_latency {
            state.interval.saved_count += self.weight;
            state.interval.slow_counts[0] += self.weight * usize::from(latency > TARGET_LATENCY / 2);
            state.interval.slow_counts[1] += self.weight * usize::from(latency > TARGET_LATENCY);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;
    use crate::service::source_queue::build_source;

    const SOURCE: Source = build_source(1);

    /// Offers unlimited load for 20 s to a queue that saves `rate` appends a second, and returns the queue.
    fn run_overload(limiter: &AppendLimiter, now: &mut Instant, rate: usize) -> VecDeque<AppendSlot> {
        let mut queue = VecDeque::new();
        for _ in 0..2000 {
            queue.extend(std::iter::from_fn(|| limiter.admit_append(SOURCE, 0, LIGHT_STREAM_APPEND_COUNT, *now)));
            *now += Duration::from_millis(10);
            queue.drain(..rate / 100).for_each(|slot| slot.record_saved(*now));
        }
        queue
    }

    #[test]
    fn light_streams_of_one_source_leave_a_share_for_another() {
        for blob_length in [0, 1 << 20] {
            let (limiter, now) = (AppendLimiter::default(), Instant::now());
            let fill_slots =
                |source| Vec::from_iter(std::iter::from_fn(|| limiter.admit_append(source, blob_length, 0, now)));
            let first_slots = fill_slots(SOURCE);
            assert!(limiter.check_upload(build_source(2), blob_length, now));
            let second_slots = fill_slots(build_source(2));
            assert!(
                (first_slots.len() / 5..first_slots.len() / 3).contains(&second_slots.len()),
                "{}",
                second_slots.len()
            );
            drop((first_slots, second_slots));
            assert!(limiter.small.lock().source_counts.is_empty() && limiter.bulk.lock().source_counts.is_empty());
        }
    }

    #[test]
    fn only_the_refusal_of_a_light_stream_restricts_new_devices() {
        let (limiter, now) = (AppendLimiter::default(), Instant::now());
        let fill_slots = |count| Vec::from_iter(std::iter::from_fn(|| limiter.admit_append(SOURCE, 1, count, now)));
        let _bulk_slots = fill_slots(LIGHT_STREAM_APPEND_COUNT);
        assert!(!limiter.is_refusing_devices(now));
        let _light_slots = fill_slots(0);
        assert!(limiter.is_refusing_devices(now) && !limiter.is_refusing_devices(now + TARGET_LATENCY));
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
        let slots: Vec<_> =
            std::iter::from_fn(|| limiter.admit_append(SOURCE, 0, LIGHT_STREAM_APPEND_COUNT, now)).collect();
        assert_eq!(slots.len(), INITIAL_LIMIT);
        assert!(limiter.admit_append(SOURCE, 0, 0, now).is_some());
    }

    #[test]
    fn uploads_are_limited_by_their_bytes_and_apart_from_small_writes() {
        let (limiter, now) = (AppendLimiter::default(), Instant::now());
        let admit_upload = || {
            limiter.check_upload(SOURCE, 1 << 20, now).then(|| limiter.admit_append(SOURCE, 1 << 20, 0, now).unwrap())
        };
        let slots: Vec<_> = std::iter::from_fn(admit_upload).collect();
        assert_eq!(slots.len(), 128);
        assert!(limiter.admit_append(SOURCE, 1 << 20, 0, now).is_some());
        assert!(limiter.admit_append(SOURCE, MAX_SMALL_BLOB_BYTES, LIGHT_STREAM_APPEND_COUNT, now).is_some());
    }

    /// A quarter of 2,000 appends a second join a queue that saves 50 a second. The others are saved at once.
    #[test]
    fn appends_that_wait_for_an_overloaded_ledger_do_not_block_healthy_buckets() {
        let (limiter, mut now) = (AppendLimiter::default(), Instant::now());
        let (mut waiting_slots, mut refused_count) = (VecDeque::new(), 0);
        for index in 0..120_000 {
            now += Duration::from_micros(500);
            match limiter.admit_append(SOURCE, 0, LIGHT_STREAM_APPEND_COUNT, now) {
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
        let _slots: Vec<_> =
            std::iter::from_fn(|| limiter.admit_append(SOURCE, 0, LIGHT_STREAM_APPEND_COUNT, now)).collect();
        assert!(limiter.admit_append(SOURCE, 0, LIGHT_STREAM_APPEND_COUNT, now + STALL_INTERVAL).is_some());
    }
}
