//! A manager that leaves a provider which drops blobs and avoids the slash.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bucketlog::cluster::Cluster;
use bucketlog_client::{Move, RebalanceOptions};
use bucketlog_proof::market::{FaultRecord, Listing};
use bucketlog_proof::{Credits, verify_file};
use serde::Serialize;

use super::evasive_operator::EvasiveOperator;
use super::{Manager, ManagerReport, TACTICS};
use crate::node::discard::Discard;
use crate::retry::retry_for;

const AUDIT_SAMPLE_COUNT: usize = 459;
const RELEASE_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Debug, Serialize)]
pub struct EvasionReport {
    /// From the fault until the peers' audits alone have made the provider avoided.
    pub avoided_seconds: f64,
    /// The challenges that waited in the provider's queue at that time.
    pub queued_challenge_count: u64,
    /// The files of a lapsed receipt, an equivocation and the manager's audits, which all verify.
    pub evidence_file_count: usize,
    pub slashed_credits: Credits,
    pub faults: FaultRecord,
}

impl Manager<'_> {
    pub(super) async fn leave_evasive_provider(
        &self,
        cluster: &Cluster,
        timeout: Duration,
        discard: Discard,
        tactic_count: usize,
    ) -> Result<ManagerReport> {
        let operator = EvasiveOperator::load(self.buckets.client(), cluster)?;
        let result = tokio::select! {
            result = self.detect_and_leave(&operator, timeout, discard, tactic_count) => result,
            Err(error) = operator.evade_challenges() => Err(error),
        };
        // The operator may have been restarting the provider.
        cluster.start_node(&operator.node.name).await.and(result)
    }

    async fn detect_and_leave(
        &self,
        operator: &EvasiveOperator<'_>,
        timeout: Duration,
        discard: Discard,
        tactic_count: usize,
    ) -> Result<ManagerReport> {
        let (client, provider, start) = (self.buckets.client(), operator.node.id, Instant::now());
        let bucket = self.buckets.attach_bucket(0, None);
        let (flood_owner, flood_bucket) = operator.fill_queue(bucket.record().primaries, discard).await?;
        retry_for(timeout, || async {
            let faults = operator.get_listing().await?.faults;
            ensure!(faults.is_avoided(), "the provider is not avoided, with {faults:?}");
            Ok(())
        })
        .await?;
        let avoided_seconds = start.elapsed().as_secs_f64();
        let queued_challenge_count = client.ledger().get_audit_status(provider, None).await?.queued_count;
        client.delete_bucket(&flood_owner, flood_bucket).await?;

        self.report_step("auditing the avoided provider");
        let mut evidence = vec![operator.break_receipt(&bucket).await?, operator.equivocate(&bucket).await?];
        let (deadline, initial_count) = (Instant::now() + timeout, evidence.len());
        let min_used_count = tactic_count.min(TACTICS.len());
        while evidence.len() == initial_count || operator.count_used_tactics().await? < min_used_count {
            ensure!(Instant::now() < deadline, "the audits gave only {:?}", operator.get_listing().await?.faults);
            tokio::time::sleep(Duration::from_secs(1)).await;
            if client.ledger().get_audit_status(provider, None).await?.queued_count == 0
                && let Ok(audit) =
                    client.audit_provider(self.buckets.payer(), provider, AUDIT_SAMPLE_COUNT, |_| ()).await
            {
                evidence.extend(audit.evidence.into_iter().map(|(_, file)| file));
            }
        }
        for file in &evidence {
            verify_file(file.to_json().as_bytes(), client.genesis()).context("an evidence file is invalid")?;
        }
        let replaces_only_provider =
            |item: &Move| item.source.0.iter().all(|primary| item.target.0.contains(primary) != (*primary == provider));
        let report = self.rebalance_buckets(&RebalanceOptions::default(), replaces_only_provider).await?;
        let Listing { finances, faults, .. } = retry_for(RELEASE_TIMEOUT, || async {
            let listing = operator.get_listing().await?;
            ensure!(listing.custody.is_empty(), "the provider still has {:?}", listing.custody);
            Ok(listing)
        })
        .await?;
        let (evidence_file_count, slashed_credits) = (evidence.len(), finances.total_slashed);
        Ok(ManagerReport {
            evasion: Some(EvasionReport {
                avoided_seconds,
                queued_challenge_count,
                evidence_file_count,
                slashed_credits,
                faults,
            }),
            ..report
        })
    }
}
