//! Audits random buckets beside the load, and reports how many audits reach a conclusion.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use bucketlog_client::{AuditOutcome, AuditScope, Bucket};
use bucketlog_proof::verdict::Fault;
use bucketlog_proof::{ProviderId, Record};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::sleep_until;

use crate::evidence::FaultHistory;
use crate::faults::schedule::{Action, NodeName, Target};
use crate::load::buckets::BucketTable;
use crate::load::generator::Generator;

/// One audit of a bucket that is not empty.
pub struct AuditSample {
    duration: Duration,
    /// An audit that ends with an error is inconclusive for all three primaries.
    outcomes: Vec<(ProviderId, AuditOutcome)>,
}

#[derive(Debug, Default, Serialize)]
pub struct AuditReport {
    pub audit_count: usize,
    pub duration_p50_seconds: f64,
    pub duration_max_seconds: f64,
    /// The results of the primaries that no fault names.
    pub healthy: OutcomeCounts,
    /// Those of `healthy` in a bucket with a faulty primary.
    pub healthy_with_faulty_peer: OutcomeCounts,
    pub healthy_passed_fraction: f64,
    /// By provider index.
    pub faulty: BTreeMap<usize, OutcomeCounts>,
    /// For each provider that drops blobs, the time from that fault until its first verdict on a challenge.
    pub evidence_seconds: BTreeMap<usize, Option<f64>>,
}

#[derive(Debug, Default, Serialize)]
pub struct OutcomeCounts {
    pub passed: usize,
    pub failed: usize,
    pub inconclusive: usize,
    /// The reason of the slowest inconclusive audit.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
}

impl OutcomeCounts {
    fn add_outcome(&mut self, outcome: &AuditOutcome) {
        match outcome {
            AuditOutcome::Passed => self.passed += 1,
            AuditOutcome::Failed { .. } => self.failed += 1,
            AuditOutcome::Inconclusive { reason } => {
                (self.inconclusive, self.reason) = (self.inconclusive + 1, Some(reason.clone()))
            }
        }
    }
}

/// Starts `rate` audits per second from `warm_up_us` until the end of the load, and waits for all of them.
pub async fn run_audits(
    buckets: &BucketTable,
    generator: &Generator,
    warm_up_us: u64,
    rate: u32,
    seed: u64,
) -> Vec<AuditSample> {
    let (mut random, mut tasks) = (StdRng::seed_from_u64(seed), JoinSet::new());
    let start_times_us = (0..).map_while(|index: u64| Some(warm_up_us + (index * 1_000_000).checked_div(rate.into())?));
    for start_us in start_times_us.take_while(|start_us| *start_us < generator.get_end_us()) {
        sleep_until((generator.recorder.start + Duration::from_micros(start_us)).into()).await;
        tasks.spawn(audit_bucket(buckets.attach_bucket(random.random_range(0..buckets.get_count()), None)));
    }
    tasks.join_all().await.into_iter().flatten().collect()
}

async fn audit_bucket(bucket: Bucket) -> Option<AuditSample> {
    let start_time = Instant::now();
    let outcomes = match bucket.audit(AuditScope::default()).await {
        Ok(report) if report.checkpoint.byte_count == 0 => return None,
        Ok(report) => report.providers.into_iter().map(|audit| (audit.provider, audit.outcome)).collect(),
        Err(error) => {
            let outcome = AuditOutcome::Inconclusive { reason: error.to_string() };
            bucket.record().primaries.0.map(|provider| (provider, outcome.clone())).into()
        }
    };
    Some(AuditSample { duration: start_time.elapsed(), outcomes })
}

impl AuditReport {
    pub async fn create(
        mut samples: Vec<AuditSample>,
        buckets: &BucketTable,
        history: &FaultHistory<'_>,
    ) -> Result<Self> {
        samples.sort_by_key(|sample| sample.duration);
        let to_seconds = |sample: Option<&AuditSample>| sample.map_or(0.0, |sample| sample.duration.as_secs_f64());
        let mut report = Self {
            audit_count: samples.len(),
            duration_p50_seconds: to_seconds(samples.get(samples.len() / 2)),
            duration_max_seconds: to_seconds(samples.last()),
            evidence_seconds: find_evidence_seconds(buckets, history).await?,
            ..Self::default()
        };
        let find_faulty_index = |provider: &ProviderId| {
            let index = buckets.providers().iter().position(|record| record.provider == *provider);
            index.filter(|index| history.outages.is_affected([*index; 3], u64::MAX))
        };
        for AuditSample { outcomes, .. } in &samples {
            let has_faulty_primary = outcomes.iter().any(|(provider, _)| find_faulty_index(provider).is_some());
            for (provider, outcome) in outcomes {
                if let Some(index) = find_faulty_index(provider) {
                    report.faulty.entry(index).or_default().add_outcome(outcome);
                    continue;
                }
                report.healthy.add_outcome(outcome);
                if has_faulty_primary {
                    report.healthy_with_faulty_peer.add_outcome(outcome);
                }
            }
        }
        let OutcomeCounts { passed, failed, inconclusive, .. } = report.healthy;
        report.healthy_passed_fraction = passed as f64 / (passed + failed + inconclusive).max(1) as f64;
        Ok(report)
    }
}

async fn find_evidence_seconds(
    buckets: &BucketTable,
    history: &FaultHistory<'_>,
) -> Result<BTreeMap<usize, Option<f64>>> {
    let (mut verdict_times_ms, mut from_index) = (BTreeMap::new(), 0);
    while let rows = buckets.client().ledger().list_verdicts(from_index).await?
        && let Some(last) = rows.last()
    {
        from_index = last.index + 1;
        for row in &rows {
            if let Record::Verdict(verdict) = &row.record
                && matches!(verdict.fault, Fault::FailedChallenge(_))
            {
                verdict_times_ms.entry(verdict.provider).or_insert(row.time_ms);
            }
        }
    }
    let mut evidence_seconds = BTreeMap::new();
    for fault in history.faults {
        if let (Action::DropBlobs(_) | Action::Outsource, Target::Node(NodeName::Provider(index))) =
            (&fault.action, &fault.target)
        {
            let verdict_ms = verdict_times_ms.get(&buckets.providers()[*index].provider);
            let to_seconds =
                |time_ms: &u64| (*time_ms as f64 - (history.start_unix_ms + fault.time_ms) as f64) / 1000.0;
            evidence_seconds.entry(*index).or_insert(verdict_ms.map(to_seconds));
        }
    }
    Ok(evidence_seconds)
}
