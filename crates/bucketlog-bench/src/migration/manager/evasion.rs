//! A provider that drops blobs and avoids the slash, and the manager that leaves it.
//!
//! In its own process the provider never co-signs, fetches dropped blobs on demand, and reports those that its peers
//! refuse as undelivered. This module is its operator, who declares lags, restarts it and declares disk losses.

use std::collections::HashMap;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bucketlog::cluster::{Cluster, Node};
use bucketlog::files::load_key;
use bucketlog::node::KEY_FILE_NAME;
use bucketlog_client::{Client, Move, RebalanceOptions};
use bucketlog_proof::audit::{AuditOperation, CHALLENGE_DEADLINE_MS};
use bucketlog_proof::market::{FaultRecord, Listing};
use bucketlog_proof::transaction::{OperatorCertificate, Registration};
use bucketlog_proof::{Credits, Digest, Operation, ProviderId, Transaction, verify_file};
use serde::Serialize;

use super::{Manager, ManagerReport};
use crate::faults::schedule::NodeName;
use crate::progress::report_progress;
use crate::retry::retry_for;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The operator acts when a challenge has been unanswered for this long.
const EVASION_DELAY: Duration = Duration::from_millis(CHALLENGE_DEADLINE_MS / 2);
const AUDIT_SAMPLE_COUNT: usize = 459;
const RELEASE_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Debug, Serialize)]
pub struct EvasionReport {
    /// From the fault until the peers' audits alone have made the provider avoided.
    pub avoided_seconds: f64,
    /// The files from the manager's audit that pass verification with the genesis file alone.
    pub evidence_file_count: usize,
    pub slashed_credits: Credits,
    pub faults: FaultRecord,
}

impl Manager<'_> {
    pub(super) async fn leave_evasive_provider(&self, cluster: &Cluster, timeout: Duration) -> Result<ManagerReport> {
        let node = cluster.get_node(&NodeName::Provider(0).to_string())?;
        let result = tokio::select! {
            result = self.detect_and_leave(node.id, timeout) => result,
            Err(error) = evade_penalties(self.buckets.client(), cluster, node) => Err(error),
        };
        // The operator may have been restarting the provider.
        cluster.start_node(&node.name).await.and(result)
    }

    async fn detect_and_leave(&self, provider: ProviderId, timeout: Duration) -> Result<ManagerReport> {
        let (client, start) = (self.buckets.client(), Instant::now());
        retry_for(timeout, || async {
            let faults = get_listing(client, provider).await?.faults;
            ensure!(faults.is_avoided(), "the provider is not avoided, with {faults:?}");
            Ok(())
        })
        .await?;
        let avoided_seconds = start.elapsed().as_secs_f64();
        self.report_step("auditing the avoided provider");
        let evidence = retry_for(timeout, || async {
            let audit = client.audit_provider(self.buckets.payer(), provider, AUDIT_SAMPLE_COUNT, |_| ()).await?;
            ensure!(!audit.evidence.is_empty(), "the audit yields no evidence: {audit:?}");
            Ok(audit.evidence)
        })
        .await?;
        for (_, file) in &evidence {
            verify_file(file.to_json().as_bytes(), client.genesis()).context("an evidence file is invalid")?;
        }
        let replaces_only_provider =
            |item: &Move| item.source.0.iter().all(|primary| item.target.0.contains(primary) != (*primary == provider));
        let report = self.rebalance_buckets(&RebalanceOptions::default(), replaces_only_provider).await?;
        let Listing { finances, faults, .. } = retry_for(RELEASE_TIMEOUT, || async {
            let listing = get_listing(client, provider).await?;
            ensure!(listing.custody.is_empty(), "the provider still has {:?}", listing.custody);
            Ok(listing)
        })
        .await?;
        let (evidence_file_count, slashed_credits) = (evidence.len(), finances.total_slashed);
        Ok(ManagerReport {
            evasion: Some(EvasionReport { avoided_seconds, evidence_file_count, slashed_credits, faults }),
            ..report
        })
    }
}

async fn get_listing(client: &Client, provider: ProviderId) -> Result<Listing> {
    client
        .list_listings()
        .await?
        .into_iter()
        .find(|item| item.id() == provider)
        .context("the provider is not registered")
}

/// Keeps a lag period open. Before a challenge's deadline it restarts the provider, and the next time declares a disk loss.
async fn evade_penalties(client: &Client, cluster: &Cluster, node: &Node) -> Result<Infallible> {
    let (key, ledger, network) = (load_key(&node.directory.join(KEY_FILE_NAME))?, client.ledger(), client.network_id());
    let operator = OperatorCertificate::sign(&load_key(&node.directory.join("operator.key"))?, network, &node.id);
    let (mut start_times, mut has_restarted) = (HashMap::<Digest, Instant>::new(), false);
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        ledger.submit(&Transaction::sign(Operation::Audit(AuditOperation::DeclareLag), &key, network)).await?;
        let challenges = ledger.get_audit_status(node.id, None).await?.challenges;
        let get_start_time = |case| start_times.get(case).copied().unwrap_or_else(Instant::now);
        start_times = challenges.iter().map(|(case, _)| (*case, get_start_time(case))).collect();
        if start_times.values().all(|time| time.elapsed() < EVASION_DELAY) {
            continue;
        }
        if has_restarted {
            let entry = ledger.get_provider(node.id).await?.context("the provider is not registered")?;
            let (address, incarnation) = (entry.record.address, entry.record.incarnation + 1);
            let registration =
                Registration { operator, address, incarnation, previous_record_index: Some(entry.record_index) };
            // A change of the provider's status makes the ledger reject it, and the next iteration repeats it.
            if ledger
                .submit(&Transaction::sign(Operation::RegisterProvider(registration), &key, network))
                .await
                .is_err()
            {
                continue;
            }
        } else {
            cluster.kill_node(&node.name).await?;
            cluster.spawn_node(&node.name)?;
        }
        report_progress!(
            "{} evades a challenge with a {}",
            node.name,
            if has_restarted { "disk loss" } else { "restart" }
        );
        (start_times, has_restarted) = (HashMap::new(), !has_restarted);
    }
}
