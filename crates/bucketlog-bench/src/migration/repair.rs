//! Measures how the ledger replaces provider 0, which the fault schedule destroys.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bucketlog_client::Client;
use bucketlog_proof::ProviderId;
use serde::Serialize;

use crate::history::Operation;
use crate::load::generator::Generator;
use crate::report::Latencies;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The load continues for this long after the repair.
const TAIL_US: u64 = 2_000_000;

/// Each time counts from the provider's destruction.
#[derive(Debug, Default, Serialize)]
pub struct RepairReport {
    pub repaired_bucket_count: u64,
    /// Until the ledger opens the first repair, which `--repair-delay` sets.
    pub start_seconds: f64,
    /// Until no bucket names the provider.
    pub activated_seconds: f64,
    /// Until every replacement has confirmed its copy and passed a storage challenge.
    pub verified_seconds: f64,
    /// The blobs that those buckets held when the first repair began.
    pub repaired_bytes: u64,
    /// Their rate from then until `activated_seconds`.
    pub repaired_bytes_per_second: f64,
    /// The p99 of the other buckets' writes in the second half of the time before the destruction, from then until the first
    /// repair, and during the repairs.
    pub before_p99_ms: f64,
    pub degraded_p99_ms: f64,
    pub other_buckets_p99_ms: f64,
    /// The p99 and the slowest of the writes to the destroyed provider's buckets during the repairs.
    pub repaired_buckets_p99_ms: f64,
    pub repaired_buckets_max_ms: f64,
    /// From the start of the load.
    pub destruction_us: u64,
}

impl RepairReport {
    /// Adds the figures that follow from `operations`. The destroyed provider's buckets have the lowest indexes.
    pub fn add_operations(self, operations: &[Operation]) -> Self {
        let [start_us, end_us] =
            [self.start_seconds, self.activated_seconds].map(|seconds| self.destruction_us + (seconds * 1e6) as u64);
        let (repaired, others) = operations.split_at(
            operations.partition_point(|operation| u64::from(operation.bucket_index) < self.repaired_bucket_count),
        );
        let saved = repaired.iter().filter(|operation| operation.is_saved() && operation.end_us <= start_us);
        let repaired_bytes = saved.map(|operation| u64::from(operation.blob_length)).sum();
        let measure_writes = |writes: &[Operation], period_us: Range<u64>| {
            Latencies::from_operations(writes.iter().filter(|write| period_us.contains(&write.start_us)))
        };
        let get_p99_ms = |period_us| measure_writes(others, period_us).saved_p99_ms;
        let repaired_latencies = measure_writes(repaired, start_us..end_us);
        Self {
            repaired_bytes,
            repaired_bytes_per_second: repaired_bytes as f64 * 1e6 / (end_us - start_us).max(1) as f64,
            before_p99_ms: get_p99_ms(self.destruction_us / 2..self.destruction_us),
            degraded_p99_ms: get_p99_ms(self.destruction_us..start_us),
            other_buckets_p99_ms: get_p99_ms(start_us..end_us),
            repaired_buckets_p99_ms: repaired_latencies.saved_p99_ms,
            repaired_buckets_max_ms: repaired_latencies.saved_max_ms,
            ..self
        }
    }
}

/// Waits until no bucket depends on `provider`, which is destroyed at `destruction_us`, and then ends the load.
pub async fn watch_repair(
    client: Client,
    generator: Arc<Generator>,
    provider: ProviderId,
    destruction_us: u64,
) -> Result<RepairReport> {
    let (mut bucket_count, mut start_seconds, mut activated_seconds) = (None, None, None);
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let custody =
            client.ledger().get_provider(provider).await?.context("the ledger has lost the provider")?.custody;
        let now_us = generator.recorder.get_elapsed_us();
        let seconds = now_us.saturating_sub(destruction_us) as f64 / 1e6;
        let repaired_bucket_count = *bucket_count.get_or_insert(custody.primary_count);
        if custody.repair_count > 0 || custody.primary_count < repaired_bucket_count {
            start_seconds.get_or_insert(seconds);
        }
        if custody.primary_count == 0 {
            activated_seconds.get_or_insert(seconds);
        }
        if let Some((start_seconds, activated_seconds)) =
            start_seconds.zip(activated_seconds).filter(|_| custody.is_empty())
        {
            generator.stop_arrivals(now_us + TAIL_US);
            return Ok(RepairReport {
                repaired_bucket_count,
                start_seconds,
                activated_seconds,
                verified_seconds: seconds,
                destruction_us,
                ..Default::default()
            });
        }
        ensure!(now_us < generator.get_end_us(), "the load ended before the repair, with {custody:?}");
    }
}
