//! Collects the evidence of a run, verifies it as a third party would, and judges it against the fault schedule.

pub mod abandoned;
mod statuses;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use bucketlog_client::Client;
use bucketlog_proof::file::{Evidence, EvidenceFile, verify_file};
use bucketlog_proof::limits::RECEIPT_DEADLINE_MS;
use bucketlog_proof::verdict::{Fault as ProviderFault, Sanction, Verdict};
use bucketlog_proof::{BucketId, Credits, Digest, ProviderRecord, Record};
use bucketlog_rpc::ledger::FeedRecord;
use foldhash::HashMap;
use parking_lot::Mutex;
use serde::Serialize;
use tokio_util::task::TaskTracker;

use self::abandoned::{AbandonedReport, AbandonedWrites};
use self::statuses::{StatusChange, StatusWatcher};
use crate::checker::{ViolationKind, Violations};
use crate::faults::outages::Outages;
use crate::faults::schedule::{Action, Fault, NodeName};
use crate::history::Operation;
use crate::load::buckets::BucketTable;
use crate::plan::{Network, Plan};
use crate::retry::retry_for;
use crate::verification::CheckSummary;

/// The time after its receipt within which a write that is not saved must have evidence.
const EVIDENCE_DEADLINE: Duration = Duration::from_secs(45);
/// How long the ledger may be unavailable before the run ends without a report.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Debug, Default, Serialize)]
pub struct EvidenceReport {
    /// The ledger's verdicts during the run.
    pub evidence_count: u64,
    /// Verdicts that blame a provider for more than its scheduled faults explain, or that the history contradicts.
    pub false_evidence_count: u64,
    /// The evidence files that passed verification with the genesis file alone.
    pub verified_evidence_file_count: u64,
    pub slashed_provider_count: usize,
    /// The providers that are avoided for their track record at the end.
    pub avoided_providers: Vec<String>,
    /// Receipts whose entry is not in the final log. Each one without evidence is a violation.
    pub unhonored_receipt_count: usize,
    /// Each other lapsed receipt is a violation, unless it has a timely anchor or a ledger outage paused its deadline.
    pub lapsed_receipt_with_evidence_count: usize,
    #[serde(skip)]
    pub status_changes: Vec<StatusChange>,
    #[serde(skip)]
    pub verdicts: Vec<FeedRecord>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub abandoned_writes: Option<AbandonedReport>,
}

/// The evidence of lapsed receipts that clients obtained by themselves.
#[derive(Clone, Default)]
pub struct EvidenceLog {
    files: Arc<Mutex<HashMap<WriteKey, (EvidenceFile, Instant)>>>,
    /// One task for each device that runs only to resolve its receipts.
    disputing_devices: TaskTracker,
}

/// A write's bucket and blob hash. The hash alone is ambiguous, because all deletions of one sequence number share it.
type WriteKey = (BucketId, Digest);

fn get_write_key(buckets: &BucketTable, operation: &Operation) -> WriteKey {
    (buckets.get_bucket_id(operation.bucket_index), Digest(operation.blob_hash))
}

/// What the run did to the nodes.
#[derive(Clone, Copy)]
pub struct FaultHistory<'a> {
    pub faults: &'a [Fault],
    pub outages: &'a Outages,
    /// The time from which `outages` counts, in milliseconds since the Unix epoch.
    pub start_unix_ms: u64,
}

/// Follows the disputes and verdicts of one run.
pub struct EvidenceCollector {
    client: Client,
    log: EvidenceLog,
    /// The size of the ledger's history before the run.
    first_index: u64,
    /// False for a running network without `--external-faults`.
    are_faults_known: bool,
    status_watcher: Option<StatusWatcher>,
    abandoned_writes: Option<AbandonedWrites>,
    abandoned_result: Mutex<Option<(AbandonedReport, Violations)>>,
}

impl EvidenceLog {
    pub fn attach_client(&self, client: &Client) {
        let log = self.clone();
        client.set_evidence_handler(move |file| {
            if let Evidence::LapsedReceipt(evidence) = &file.evidence {
                log.files
                    .lock()
                    .entry((evidence.entry.bucket, evidence.entry.blob_hash))
                    .or_insert((file, Instant::now()));
            }
        });
    }

    /// Drops `client` once it has resolved its receipts.
    pub fn release_client(&self, client: Client) {
        let is_disputing = move || client.get_statistics().watched_receipt_count > 0;
        if is_disputing() {
            self.disputing_devices.spawn(async move {
                while is_disputing() {
                    tokio::time::sleep(POLL_INTERVAL).await;
                }
            });
        }
    }

    /// Returns the time at which evidence arrived for the write with `key`.
    fn get_arrival_time(&self, key: &WriteKey) -> Option<Instant> {
        self.files.lock().get(key).map(|(_, time)| *time)
    }
}

impl EvidenceCollector {
    pub async fn create(plan: &Plan, client: &Client, providers: &[ProviderRecord]) -> Result<Self> {
        let log = EvidenceLog::default();
        log.attach_client(client);
        let abandoned_writes = match &plan.abandoned_writes {
            Some(abandoned) => Some(AbandonedWrites::create(abandoned, client.genesis(), providers, &log).await?),
            None => None,
        };
        let first_index = client.ledger().get_status().await?.history_size;
        Ok(Self {
            client: client.clone(),
            log,
            first_index,
            are_faults_known: plan.has_faults() || matches!(plan.network, Network::New { .. }),
            status_watcher: plan.has_faults().then(|| StatusWatcher::start(client.clone())),
            abandoned_writes,
            abandoned_result: Mutex::default(),
        })
    }

    pub fn log(&self) -> &EvidenceLog {
        &self.log
    }

    /// Runs the plan's abandoned writes, if it has any. The faults must last until this returns.
    pub async fn run_abandoned_writes(&self, start: Instant) -> Result<()> {
        if let Some(writes) = &self.abandoned_writes {
            *self.abandoned_result.lock() = Some(writes.run_writes(start, &self.client).await?);
        }
        Ok(())
    }

    /// Waits for the disputes of the receipts that a fault has left open, and then judges every verdict.
    pub async fn judge_evidence(
        &self,
        buckets: &BucketTable,
        operations: &[Operation],
        history @ FaultHistory { faults, .. }: FaultHistory<'_>,
        CheckSummary { violations, unhonored_receipts, late_saves, lapsed_writes, .. }: &mut CheckSummary,
    ) -> Result<EvidenceReport> {
        let has_faults = !faults.is_empty() || !unhonored_receipts.is_empty() || !late_saves.is_empty();
        let deadline = Instant::now() + EVIDENCE_DEADLINE;
        let has_open_dispute =
            || self.client.get_statistics().watched_receipt_count > 0 || !self.log.disputing_devices.is_empty();
        while has_faults && has_open_dispute() && Instant::now() < deadline {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        let status_changes = self.status_watcher.as_ref().map(StatusWatcher::list_changes).unwrap_or_default();
        let lapsed_keys = lapsed_writes.iter().map(|write| get_write_key(buckets, &write.operation));
        let mut report = EvidenceReport {
            lapsed_receipt_with_evidence_count: lapsed_keys.filter_map(|key| self.log.get_arrival_time(&key)).count(),
            unhonored_receipt_count: unhonored_receipts.len(),
            status_changes,
            ..EvidenceReport::default()
        };
        for operation in unhonored_receipts.iter().chain(&*late_saves) {
            let key = get_write_key(buckets, operation);
            if self.log.get_arrival_time(&key).is_none() {
                let description = format!("the write to {:?} at {} us has a lapsed receipt", key.0, operation.start_us);
                violations.add(ViolationKind::MissingEvidence, description);
            }
        }
        if let Some((abandoned, abandoned_violations)) = self.abandoned_result.lock().take() {
            report.abandoned_writes = Some(abandoned);
            violations.merge(abandoned_violations, "");
        }
        let mut false_reasons = BTreeMap::new();
        let mut files: Vec<_> = self.log.files.lock().values().map(|(file, _)| file.clone()).collect();
        let (mut next_index, mut slashed_providers) = (self.first_index, Vec::new());
        while let records = retry_for(LEDGER_TIMEOUT, || self.client.ledger().list_verdicts(next_index)).await?
            && let Some(last) = records.last()
        {
            next_index = last.index + 1;
            for item in &records {
                let Record::Verdict(verdict) = &item.record else { continue };
                report.evidence_count += 1;
                if self.are_faults_known {
                    let reason = find_false_blame(verdict, buckets.providers(), history);
                    false_reasons.extend(reason.map(|reason| (item.index, reason)));
                }
                slashed_providers.extend(is_slash(verdict).then_some(verdict.provider));
                if matches!(verdict.fault, ProviderFault::Equivocation(_)) {
                    let fetch_files = || self.client.fetch_equivocation_evidence(&verdict.provider);
                    files.extend(retry_for(LEDGER_TIMEOUT, fetch_files).await?);
                }
            }
            report.verdicts.extend(records);
        }
        for file in &files {
            match verify_file(file.to_json().as_bytes(), self.client.genesis()) {
                Ok(_) => report.verified_evidence_file_count += 1,
                Err(error) => {
                    violations.add(ViolationKind::WrongAnswer, format!("an evidence file is invalid: {error}"))
                }
            }
        }
        false_reasons.extend(self.list_contradicted_lapses(buckets, operations));
        report.false_evidence_count = false_reasons.len() as u64;
        for (index, reason) in false_reasons {
            violations.add(ViolationKind::FalseEvidence, format!("verdict {index} {reason}"));
        }
        for listing in retry_for(LEDGER_TIMEOUT, || self.client.list_listings()).await? {
            let index = buckets.providers().iter().position(|record| record.provider == listing.id());
            let Some(node) = index.map(NodeName::Provider).filter(|_| listing.faults.is_avoided()) else { continue };
            report.avoided_providers.push(node.to_string());
            if self.are_faults_known && !faults.iter().any(|fault| fault.may_affect(node) && is_byzantine(fault.action))
            {
                violations.add(
                    ViolationKind::FalseEvidence,
                    format!("{node} is honest, and avoided for {:?}", listing.faults),
                );
            }
        }
        slashed_providers.sort_unstable();
        slashed_providers.dedup();
        Ok(EvidenceReport { slashed_provider_count: slashed_providers.len(), ..report })
    }

    /// Lists the verdicts on receipts whose writes the history shows saved in time.
    fn list_contradicted_lapses(&self, buckets: &BucketTable, operations: &[Operation]) -> Vec<(u64, String)> {
        let log = self.log.files.lock();
        let is_timely = |operation: &&Operation| {
            !log.is_empty()
                && operation.is_saved()
                && operation.end_us - operation.start_us < RECEIPT_DEADLINE_MS * 1000
        };
        let find_verdict = |operation: &Operation| match &log.get(&get_write_key(buckets, operation))?.0.evidence {
            Evidence::LapsedReceipt(evidence) => {
                Some((evidence.verdict.index, "is about a write that was saved in time".into()))
            }
            _ => None,
        };
        operations.iter().filter(is_timely).filter_map(find_verdict).collect()
    }
}

fn find_false_blame(verdict: &Verdict, providers: &[ProviderRecord], history: FaultHistory<'_>) -> Option<String> {
    let FaultHistory { faults, outages, start_unix_ms } = history;
    let node = NodeName::Provider(providers.iter().position(|record| record.provider == verdict.provider)?);
    let mut actions = faults.iter().filter(|fault| fault.may_affect(node)).map(|fault| fault.action);
    let is_justified = match &verdict.fault {
        _ if is_slash(verdict) => actions.any(is_slashable),
        // `check_receipts` requires that this bucket lacked a quorum at that time.
        ProviderFault::LapsedReceipt(lapse) if lapse.exemption.is_some() => !faults.is_empty(),
        ProviderFault::LapsedReceipt(lapse) => {
            let start_us = lapse.start_time_ms.saturating_sub(start_unix_ms) * 1000;
            outages.is_faulty(node, start_us..start_us + RECEIPT_DEADLINE_MS * 1000)
        }
        _ => actions.any(|action| !matches!(action, Action::ClockOffset { .. })),
    };
    (!is_justified).then(|| format!("blames {node}, whose faults do not explain {verdict:?}"))
}

/// Returns true if `action` gives a provider a Byzantine fault that may cost it its stake.
fn is_slashable(action: Action) -> bool {
    matches!(action, Action::Equivocate | Action::DropBlobs(_) | Action::Outsource)
}

fn is_byzantine(action: Action) -> bool {
    is_slashable(action) || matches!(action, Action::Withhold | Action::Corrupt | Action::SkipCosigning)
}

fn is_slash(verdict: &Verdict) -> bool {
    verdict.sanction == Sanction::Eviction
        || (verdict.amount > Credits::ZERO && !matches!(verdict.fault, ProviderFault::LapsedReceipt(_)))
}
