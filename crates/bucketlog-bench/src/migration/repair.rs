//! Measures how the ledger replaces provider 0, which the fault schedule destroys.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bucketlog_client::Client;
use bucketlog_proof::ProviderId;
use serde::Serialize;

use crate::load::generator::Generator;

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
            });
        }
        ensure!(now_us < generator.get_end_us(), "the load ended before the repair, with {custody:?}");
    }
}
