//! Follows a provider that discards blobs, from the fault to its eviction and the repair of its buckets.

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use bucketlog_client::Client;
use bucketlog_proof::verdict::{Fault, Sanction};
use bucketlog_proof::{Credits, ProviderId, Record};
use serde::Serialize;

use crate::retry::retry_for;

const REPAIR_TIMEOUT: Duration = Duration::from_secs(600);

/// Times are seconds since the fault.
#[derive(Debug, Serialize)]
pub struct DetectionReport {
    /// Until the start of the ledger challenge that evicted the provider. It is 4 s after the audit that failed.
    pub challenge_seconds: f64,
    pub verdict_seconds: f64,
    /// Until the provider was released from its last bucket.
    pub repair_seconds: f64,
    pub slashed_credits: Credits,
}

/// Waits until `provider`, which has misbehaved since `fault_time`, is slashed with valid evidence and holds no bucket.
pub async fn wait_for_eviction(
    client: &Client,
    provider: ProviderId,
    fault_time: Instant,
    verdict_timeout: Duration,
) -> Result<DetectionReport> {
    let fault_unix_seconds = (SystemTime::UNIX_EPOCH.elapsed()? - fault_time.elapsed()).as_secs_f64();
    let to_seconds = |time_ms: u64| time_ms as f64 / 1000.0 - fault_unix_seconds;
    let (index, verdict_ms, challenge_ms, slashed_credits) =
        retry_for(verdict_timeout, || find_eviction(client, provider)).await?;
    let verdict = client.ledger().prove_record(index).await?.context("the ledger does not prove its verdict")?;
    client.build_challenge_evidence(verdict).await?;
    retry_for(REPAIR_TIMEOUT, || async {
        let custody = client.ledger().get_provider(provider).await?.context("the provider is not registered")?.custody;
        ensure!(custody.is_empty(), "the evicted provider still has {custody:?}");
        Ok(())
    })
    .await?;
    let (challenge_seconds, verdict_seconds) = (to_seconds(challenge_ms), to_seconds(verdict_ms));
    Ok(DetectionReport {
        challenge_seconds,
        verdict_seconds,
        repair_seconds: fault_time.elapsed().as_secs_f64(),
        slashed_credits,
    })
}

/// Returns the verdict's index and time, its challenge's start, and the slash.
async fn find_eviction(client: &Client, provider: ProviderId) -> Result<(u64, u64, u64, Credits)> {
    let mut from_index = 0;
    loop {
        let rows = client.ledger().list_verdicts(from_index).await?;
        from_index = rows.last().context("no challenge has evicted the provider")?.index + 1;
        for row in &rows {
            if let Record::Verdict(verdict) = &row.record
                && let Fault::FailedChallenge(failed) = &verdict.fault
                && (verdict.provider, verdict.sanction) == (provider, Sanction::Eviction)
            {
                return Ok((row.index, row.time_ms, failed.start_time_ms, verdict.amount));
            }
        }
    }
}
