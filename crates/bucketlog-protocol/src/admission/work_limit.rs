//! Limits one kind of work in progress to what the provider completes in about half a second.
//!
//! A longer queue adds no throughput. It makes clients time out and retry at other primaries, whose competing proposals
//! then cost more than the writes themselves. See `journal/overload.md`.

use std::collections::hash_map::Entry;
use std::hash::Hash;

use foldhash::HashMap;

use super::{Ticket, Work};

const TARGET_LATENCY_US: u64 = 500_000;
const ADJUSTMENT_INTERVAL_US: u64 = 250_000;
/// The interval that applies while nothing completes.
pub(super) const STALL_INTERVAL_US: u64 = 2_000_000;
/// An append counts toward the limit in its own generation and the next. An older one waits for a peer or the ledger
/// instead of this provider, and must not keep the appends of healthy buckets out. The shard's queue still bounds it.
const GENERATION_INTERVAL_US: u64 = 1_000_000;
const MIN_LIMIT: usize = 256;
pub(super) const INITIAL_LIMIT: usize = 4096;
const MAX_LIMIT: usize = 1 << 20;

pub(super) struct WorkLimit<S> {
    /// True if the work needs other primaries. Only then does its generation advance.
    is_replicated: bool,
    limit: usize,
    /// The pending work of the current generation, and that of the previous one.
    pending: [PendingCounts; 2],
    generation: u64,
    generation_start_us: u64,
    /// The pending work of each source that has any, whatever its age.
    pub source_counts: HashMap<S, usize>,
    interval: Interval,
    /// Per second, in the previous interval.
    completion_rate: f64,
}

#[derive(Clone, Copy, Default)]
struct PendingCounts {
    total: usize,
    light: usize,
}

/// What has happened since the last adjustment.
#[derive(Clone, Copy, Default)]
struct Interval {
    start_us: u64,
    completed_count: usize,
    /// Completed work that took longer than half of the target, and longer than the target.
    slow_counts: [usize; 2],
    has_refused: bool,
}

impl<S: Copy + Eq + Hash> WorkLimit<S> {
    pub fn new(is_replicated: bool, now_us: u64) -> Self {
        Self {
            is_replicated,
            limit: INITIAL_LIMIT,
            pending: Default::default(),
            generation: 0,
            generation_start_us: now_us,
            source_counts: HashMap::default(),
            completion_rate: 0.0,
            interval: Interval { start_us: now_us, ..Interval::default() },
        }
    }

    /// A light stream may exceed the limit by half, so bulk writers cannot crowd it out, and by as much again for a receipt.
    pub fn check_capacity(&mut self, work: &Work<S>, now_us: u64) -> bool {
        self.adjust_limit(now_us);
        let limit = if work.is_light { self.limit / 2 * (3 + usize::from(work.has_receipt)) } else { self.limit };
        // One source can open any number of light streams, so a source below its equal share is admitted in any case.
        let has_capacity = self.count_pending(now_us) < limit
            || self.source_counts.get(&work.source).copied().unwrap_or(0) < self.limit / (self.source_counts.len() + 1);
        self.interval.has_refused |= !has_capacity;
        has_capacity
    }

    /// Returns the generation of `work`.
    pub fn add_work(&mut self, work: &Work<S>) -> u64 {
        self.pending[0].total += work.weight;
        self.pending[0].light += work.weight * usize::from(work.is_light);
        *self.source_counts.entry(work.source).or_default() += work.weight;
        self.generation
    }

    pub fn remove_work(&mut self, ticket: &Ticket<S>, latency_us: Option<u64>) {
        let Work { source, weight, is_light, .. } = ticket.work;
        if let Some(pending) = self.pending.get_mut((self.generation - ticket.generation) as usize) {
            pending.total -= weight;
            pending.light -= weight * usize::from(is_light);
        }
        if let Entry::Occupied(mut count) = self.source_counts.entry(source) {
            *count.get_mut() -= weight;
            if *count.get() == 0 {
                count.remove();
            }
        }
        if let Some(latency_us) = latency_us {
            self.interval.completed_count += weight;
            self.interval.slow_counts[0] += weight * usize::from(latency_us > TARGET_LATENCY_US / 2);
            self.interval.slow_counts[1] += weight * usize::from(latency_us > TARGET_LATENCY_US);
        }
    }

    pub fn count_pending(&mut self, now_us: u64) -> usize {
        if self.is_replicated && now_us >= self.generation_start_us + GENERATION_INTERVAL_US {
            self.pending = [PendingCounts::default(), self.pending[0]];
            (self.generation, self.generation_start_us) = (self.generation + 1, now_us);
        }
        self.pending[0].total + self.pending[1].total
    }

    pub fn get_completion_rate(&self) -> f64 {
        self.completion_rate
    }

    /// Returns true if light streams have more than half of the pending work.
    pub fn is_mostly_light(&self) -> bool {
        let [current, previous] = self.pending;
        2 * (current.light + previous.light) > current.total + previous.total
    }

    /// Uses the median, so that the few buckets of a failed peer do not lower the limit for the others.
    fn adjust_limit(&mut self, now_us: u64) {
        let Interval { start_us, completed_count, slow_counts, has_refused } = self.interval;
        let duration_us = now_us.saturating_sub(start_us);
        if duration_us < if completed_count == 0 { STALL_INTERVAL_US } else { ADJUSTMENT_INTERVAL_US } {
            return;
        }
        self.completion_rate = 1e6 * completed_count as f64 / duration_us as f64;
        let [is_near_target, is_above_target] = slow_counts.map(|count| 2 * count > completed_count);
        // If no append completes, the limit grows instead, because buckets without a quorum then hold it.
        let is_disk_stalled = completed_count == 0 && !self.is_replicated;
        if (is_above_target || is_disk_stalled) && self.count_pending(now_us) > MIN_LIMIT {
            let target_count = (completed_count as u64 * TARGET_LATENCY_US / duration_us) as usize;
            self.limit = target_count.clamp(self.limit / 2, self.limit).max(MIN_LIMIT);
        } else if !is_near_target && (has_refused || self.limit < INITIAL_LIMIT) {
            self.limit = (self.limit + self.limit / 4).min(MAX_LIMIT);
        }
        self.interval = Interval { start_us: now_us, ..Interval::default() };
    }
}
