//! The figures of a run's migrations.

use std::ops::Range;

use foldhash::HashMap;
use serde::Serialize;

use crate::history::{Operation, OperationKind, Outcome};
use crate::report::{Latencies, get_percentile_ms};
use crate::resources::Sample;

#[derive(Debug, Serialize)]
pub struct MigrationReport {
    pub completed_count: usize,
    /// Migrations that the ledger rejected or aborted.
    pub aborted_count: usize,
    /// Migrations whose result the owner did not learn in time.
    pub unfinished_count: usize,
    /// From the request until the owner has verified the new epoch.
    pub duration_p50_ms: f64,
    pub duration_max_ms: f64,
    /// The time of the first request.
    pub start_us: u64,
    /// From then until the last result.
    pub total_seconds: f64,
    /// The entries and blob bytes at the seals, each counted once.
    pub moved_entry_count: u64,
    pub moved_bytes: u64,
    pub moved_bytes_per_second: f64,
    /// The slowest write to a bucket from its first migration's request on.
    pub max_write_pause_ms: f64,
    /// The p99 of all writes from the middle of the warm-up until the first request.
    pub before_p99_ms: f64,
    /// The p99 of the writes during `total_seconds` to buckets that had no migration by then.
    pub other_buckets_p99_ms: f64,
    /// The providers' memory at the first request, and its maximum during `total_seconds`.
    pub before_provider_rss_bytes: u64,
    pub max_provider_rss_bytes: u64,
}

/// The time of the first migration request, by bucket index.
pub struct MigrationTimes(HashMap<u32, u64>);

impl MigrationTimes {
    pub fn from_operations(operations: &[Operation]) -> Self {
        let latest_first = list_migrations(operations).rev();
        Self(latest_first.map(|operation| (operation.bucket_index, operation.start_us)).collect())
    }

    /// Returns true if the bucket of `operation` had been asked to migrate when the operation ended.
    pub fn is_affected(&self, operation: &Operation) -> bool {
        self.0.get(&operation.bucket_index).is_some_and(|start_us| *start_us <= operation.end_us)
    }
}

impl MigrationReport {
    /// Returns `None` for a run without migrations.
    pub fn from_operations(operations: &[Operation], samples: &[Sample], warm_up_us: u64) -> Option<Self> {
        let start_us = list_migrations(operations).map(|operation| operation.start_us).min()?;
        let end_us = list_migrations(operations).map(|operation| operation.end_us).max()?;
        let total_seconds = (end_us - start_us).max(1) as f64 / 1e6;
        let list_by_outcome =
            |outcome| list_migrations(operations).filter(move |operation| operation.outcome == outcome);
        let mut durations_us: Vec<u64> = list_by_outcome(Outcome::Ok).map(Operation::get_latency_us).collect();
        let times = MigrationTimes::from_operations(operations);
        let measure_writes = |period_us: Range<u64>, is_affected: bool| {
            let is_counted = |operation: &&Operation| {
                period_us.contains(&operation.start_us) && times.is_affected(operation) == is_affected
            };
            Latencies::from_operations(operations.iter().filter(is_counted))
        };
        let moved_bytes = sum_moved_bytes(operations);
        let list_memory = |period_us: Range<u64>| {
            samples
                .iter()
                .filter(move |sample| period_us.contains(&sample.time_us))
                .map(|sample| sample.provider_rss_bytes)
        };
        Some(Self {
            completed_count: durations_us.len(),
            aborted_count: list_by_outcome(Outcome::Aborted).count(),
            unfinished_count: list_by_outcome(Outcome::Unavailable).count(),
            duration_p50_ms: get_percentile_ms(&mut durations_us, 500),
            duration_max_ms: get_percentile_ms(&mut durations_us, 1000),
            start_us,
            total_seconds,
            moved_entry_count: list_by_outcome(Outcome::Ok).map(|operation| operation.size).sum(),
            moved_bytes,
            moved_bytes_per_second: moved_bytes as f64 / total_seconds,
            max_write_pause_ms: measure_writes(warm_up_us..u64::MAX, true).saved_max_ms,
            before_p99_ms: measure_writes(warm_up_us / 2..start_us, false).saved_p99_ms,
            other_buckets_p99_ms: measure_writes(start_us..end_us, false).saved_p99_ms,
            before_provider_rss_bytes: list_memory(0..start_us).next_back().unwrap_or(0),
            max_provider_rss_bytes: list_memory(start_us..end_us + 1_000_000).max().unwrap_or(0),
        })
    }
}

fn list_migrations(operations: &[Operation]) -> impl DoubleEndedIterator<Item = &Operation> {
    operations.iter().filter(|operation| operation.kind == OperationKind::Migrate)
}

fn sum_moved_bytes(operations: &[Operation]) -> u64 {
    let sum_bucket = |group: &[Operation]| -> u64 {
        let sum_below = |migration: &Operation| -> u64 {
            let moved = group.iter().filter(|operation| operation.is_saved() && operation.sequence < migration.size);
            moved.map(|operation| u64::from(operation.blob_length)).sum()
        };
        list_migrations(group).filter(|operation| operation.outcome == Outcome::Ok).map(sum_below).sum()
    };
    operations.chunk_by(Operation::has_same_bucket).map(sum_bucket).sum()
}
