//! Limits the work that one address causes. Work is measured as estimated CPU time. See journal/admission.md.
//!
//! An address may use a fixed share of the node, plus the average of the other active addresses. So a few equally busy
//! hosts can use the whole node, one host among ordinary users cannot, and an address that is alone has no limit.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::Source;

/// Work is delayed only once it is this far ahead of its rate.
const BURST_DURATION: Duration = Duration::from_millis(200);
/// The period over which the average of the other addresses is measured.
const WINDOW_DURATION: Duration = Duration::from_millis(250);
/// An address is alone once no other has caused work for this long.
const CONTENTION_DURATION: Duration = Duration::from_secs(10);

/// Spaces work out to a rate, in arrival order (the generic cell rate algorithm).
#[derive(Clone, Copy, Debug, Default)]
pub struct Pacer {
    /// The time at which all scheduled work would end if it ran at its rate.
    end_time: Option<Instant>,
}

impl Pacer {
    /// Returns how long the next item of work must wait.
    pub fn get_delay(&self, now: Instant) -> Duration {
        self.end_time.map_or(Duration::ZERO, |time| time.saturating_duration_since(now + BURST_DURATION))
    }

    /// Adds work of `cost`, which may use `cpu_share` threads on average.
    pub fn add_work(&mut self, cost: Duration, cpu_share: f64, now: Instant) {
        self.end_time = Some(self.end_time.map_or(now, |time| time.max(now)) + cost.div_f64(cpu_share));
    }
}

#[derive(Debug)]
pub(super) struct RateLimiter {
    /// In threads. 0 disables the limit.
    fixed_share: f64,
    origin: Instant,
    totals: Mutex<Totals>,
    delayed_count: AtomicU64,
}

#[derive(Debug, Default)]
struct Totals {
    usage: Usage,
    latest_source: Option<Source>,
    /// The latest time at which `latest_source` changed from one address to another.
    contention_time: Option<Instant>,
}

#[derive(Debug, Default)]
pub(super) struct SourceRate(Mutex<(Usage, [Pacer; 2])>);

/// Each kind has the address's whole rate, so a download does not delay that address's writes.
#[derive(Clone, Copy, Debug)]
pub(super) enum WorkKind {
    /// Its cost is known before it is done.
    Request,
    /// The bytes of stored entries, whose number is known only after they are read.
    Response,
}

/// The work of the current window, and that of the previous one.
#[derive(Debug, Default)]
struct Usage {
    window_index: u128,
    current: WindowUsage,
    previous: WindowUsage,
}

#[derive(Clone, Copy, Debug, Default)]
struct WindowUsage {
    cost: Duration,
    source_count: u32,
}

impl RateLimiter {
    pub fn new(fixed_share: f64) -> Self {
        Self { fixed_share, origin: Instant::now(), totals: Mutex::default(), delayed_count: AtomicU64::new(0) }
    }

    /// Schedules work of `cost` and returns its delay. Returns `None`, and schedules nothing, if that exceeds `max_delay`.
    pub fn schedule_work(
        &self,
        (source, rate): (Source, &SourceRate),
        (kind, cost): (WorkKind, Duration),
        max_delay: Duration,
        now: Instant,
    ) -> Option<Duration> {
        if self.fixed_share == 0.0 {
            return Some(Duration::ZERO);
        }
        let (usage, pacers) = &mut *rate.0.lock();
        let pacer = &mut pacers[kind as usize];
        let delay = Some(pacer.get_delay(now)).filter(|delay| *delay <= max_delay)?;
        let totals = &mut *self.totals.lock();
        let window_index = now.saturating_duration_since(self.origin).as_millis() / WINDOW_DURATION.as_millis();
        totals.usage.advance_window(window_index);
        usage.advance_window(totals.usage.window_index);
        totals.usage.current.source_count += 1 - std::mem::replace(&mut usage.current.source_count, 1);
        totals.usage.current.cost += cost;
        usage.current.cost += cost;
        if totals.latest_source.replace(source).is_some_and(|latest| latest != source) {
            totals.contention_time = Some(now);
        }
        if totals.contention_time.is_some_and(|time| now < time + CONTENTION_DURATION) {
            let other_count = (totals.usage.previous.source_count - usage.previous.source_count).max(1);
            let average_cost = (totals.usage.previous.cost - usage.previous.cost) / other_count;
            pacer.add_work(cost, self.fixed_share + average_cost.div_duration_f64(WINDOW_DURATION), now);
        }
        self.delayed_count.fetch_add((!delay.is_zero()).into(), Ordering::Relaxed);
        Some(delay)
    }

    pub fn count_delayed(&self) -> u64 {
        self.delayed_count.load(Ordering::Relaxed)
    }
}

impl SourceRate {
    /// Returns true if forgetting the address would let it exceed its rate.
    pub fn has_backlog(&self) -> bool {
        self.0.lock().1.iter().any(|pacer| pacer.end_time > Some(Instant::now()))
    }

    pub fn get_response_delay(&self) -> Duration {
        self.0.lock().1[WorkKind::Response as usize].get_delay(Instant::now())
    }
}

impl Usage {
    fn advance_window(&mut self, window_index: u128) {
        if window_index > self.window_index {
            let previous = if window_index == self.window_index + 1 { self.current } else { WindowUsage::default() };
            *self = Self { window_index, current: WindowUsage::default(), previous };
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    const COST: Duration = Duration::from_micros(100);

    /// Runs sources for 20 s. Each sends its next request `interval_us` after the previous one was served.
    /// Returns each one's share of a thread in the last 10 s, and its longest delay.
    fn run_sources(intervals_us: &[u64]) -> Vec<(f64, Duration)> {
        let limiter = RateLimiter::new(0.1);
        let rates = Vec::from_iter(intervals_us.iter().map(|_| SourceRate::default()));
        let mut results = vec![(0.0, Duration::ZERO); rates.len()];
        let mut events = std::collections::BTreeSet::from_iter((0..rates.len()).map(|index| (Duration::ZERO, index)));
        while let Some((time, index)) = events.pop_first().filter(|(time, _)| time.as_secs() < 20) {
            let source = Source::Host(Ipv4Addr::from_bits(index as u32).into());
            let delay = limiter.schedule_work(
                (source, &rates[index]),
                (WorkKind::Request, COST),
                Duration::MAX,
                limiter.origin + time,
            );
            let delay = delay.unwrap();
            results[index].0 += if time.as_secs() >= 10 { COST.as_secs_f64() / 10.0 } else { 0.0 };
            results[index].1 = results[index].1.max(delay);
            events.insert((time + delay + Duration::from_micros(intervals_us[index]), index));
        }
        results
    }

    #[test]
    fn busy_hosts_among_ordinary_users_get_their_fixed_share_and_delay_nobody() {
        let results = run_sources(&[[100; 3].as_slice(), &[100_000; 50]].concat());
        assert!(results[..3].iter().all(|(share, _)| (0.1..0.11).contains(share)), "{results:?}");
        assert!(results[3..].iter().all(|(_, delay)| delay.is_zero()), "{results:?}");
    }

    #[test]
    fn one_occasional_user_keeps_the_limit_in_force() {
        assert!(run_sources(&[100, 5_000_000])[0].0 < 0.11);
    }

    #[test]
    fn single_host_and_equally_busy_hosts_get_all_that_they_ask_for() {
        for host_count in [1, 2, 5] {
            let results = run_sources(&vec![100; host_count]);
            assert!(results.iter().all(|(share, _)| *share > 0.99), "{results:?}");
        }
    }
}
