//! Writes whose client takes the first receipt and never tries another primary. Only such a receipt can lapse
//! while the bucket has two honest primaries.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use bucketlog_client::{Bucket, Client, ClientConfig, MemoryStore, generate_write_id};
use bucketlog_proof::limits::RECEIPT_DEADLINE_MS;
use bucketlog_proof::{Genesis, ProviderRecord, ProviderStatus, SigningKey};
use futures::future::try_join_all;
use serde::Serialize;
use tokio::time::{sleep, sleep_until};

use super::{EVIDENCE_DEADLINE, EvidenceLog, POLL_INTERVAL};
use crate::checker::{ViolationKind, Violations};
use crate::load::buckets::BucketTable;
use crate::load::trace::Placement;

/// The time after which the client gives a write up. It is shorter than the client's failover timeout.
const APPEND_TIMEOUT: Duration = Duration::from_secs(3);
const FIRST_WRITE_DELAY: Duration = Duration::from_millis(100);

/// One write to each bucket of `placement`, evenly spread over `duration`.
pub struct AbandonedPlan {
    pub placement: Placement,
    pub duration: Duration,
}

#[derive(Debug, Default, Serialize)]
pub struct AbandonedReport {
    pub receipt_count: u64,
    /// Receipts whose entry was in a checkpoint within 30 s.
    pub honored_count: u64,
    /// Receipts for which the client obtained evidence.
    pub lapsed_count: u64,
    /// The longest time from a receipt to its evidence.
    pub evidence_max_ms: u128,
    /// The time from the start of the load until the ledger stopped provider 0 from leading.
    pub suspended_after_ms: Option<u128>,
}

pub(super) struct AbandonedWrites {
    client: Client,
    buckets: Arc<BucketTable>,
    bucket_count: u32,
    duration: Duration,
    faulty_provider: ProviderRecord,
    reader_key: SigningKey,
    log: EvidenceLog,
}

/// What became of one receipt.
struct Resolution {
    is_honored: bool,
    evidence_delay: Option<Duration>,
}

impl AbandonedWrites {
    pub async fn create(
        plan: &AbandonedPlan,
        genesis: &Genesis,
        providers: &[ProviderRecord],
        log: &EvidenceLog,
    ) -> Result<Self> {
        let config = ClientConfig {
            append_timeout: APPEND_TIMEOUT,
            min_failover_timeout: 2 * APPEND_TIMEOUT,
            ..ClientConfig::default()
        };
        let client = Client::new(genesis.clone(), config, Arc::new(MemoryStore::default()))?;
        log.attach_client(&client);
        let numbers: Vec<u64> = (0..plan.placement.len() as u64).collect();
        let buckets =
            BucketTable::create(client.clone(), None, providers.to_vec(), &numbers, &plan.placement, 0).await?;
        let (bucket_count, faulty_provider) = (numbers.len() as u32, providers[0].clone());
        Ok(Self {
            client,
            buckets,
            bucket_count,
            duration: plan.duration,
            faulty_provider,
            reader_key: SigningKey::generate(),
            log: log.clone(),
        })
    }

    /// Sends the writes from `start` on, and returns when every receipt is honored, has evidence, or is overdue.
    /// `reader` is a client that fails over.
    pub async fn run_writes(&self, start: Instant, reader: &Client) -> Result<(AbandonedReport, Violations)> {
        let follow_write = |index: u32| async move {
            sleep_until((start + FIRST_WRITE_DELAY + self.duration * index / self.bucket_count).into()).await;
            let bucket = self.buckets.attach_bucket(index, None);
            // A head needs no read grant, so any key will do.
            let reader = reader.attach_bucket(bucket.record(), self.reader_key.clone(), None);
            tokio::spawn(follow_write(bucket, reader, self.log.clone())).await?
        };
        let (mut report, mut violations) = (AbandonedReport::default(), Violations::default());
        let watch_status = async {
            report.suspended_after_ms = Some(self.wait_for_suspension().await.duration_since(start).as_millis());
            std::future::pending().await
        };
        let resolutions = tokio::select! {
            resolutions = try_join_all((0..self.bucket_count).map(follow_write)) => resolutions?,
            never = watch_status => never,
        };
        for (index, resolution) in resolutions.into_iter().enumerate() {
            let Some(Resolution { is_honored, evidence_delay }) = resolution else { continue };
            report.receipt_count += 1;
            report.honored_count += u64::from(is_honored);
            report.lapsed_count += u64::from(evidence_delay.is_some());
            report.evidence_max_ms = report.evidence_max_ms.max(evidence_delay.unwrap_or_default().as_millis());
            if !is_honored && evidence_delay.is_none_or(|delay| delay > EVIDENCE_DEADLINE) {
                let description =
                    format!("abandoned write {index} is not saved, and its evidence took {evidence_delay:?}");
                violations.add(ViolationKind::LapsedReceipt, description);
            }
        }
        if report.lapsed_count > 0 && report.suspended_after_ms.is_none() && !self.is_suspended().await {
            violations.add(ViolationKind::LapsedReceipt, "receipts lapsed, and provider-0 still leads".into());
        }
        Ok((report, violations))
    }

    async fn wait_for_suspension(&self) -> Instant {
        while !self.is_suspended().await {
            sleep(POLL_INTERVAL).await;
        }
        Instant::now()
    }

    async fn is_suspended(&self) -> bool {
        let entry = self.client.ledger().get_provider(self.faulty_provider.provider).await.ok().flatten();
        entry.is_some_and(|entry| {
            matches!(
                entry.record.status,
                ProviderStatus::Deprioritized | ProviderStatus::Suspended | ProviderStatus::Evicted
            )
        })
    }
}

/// Returns `None` if the write gets no receipt. `bucket` is empty.
async fn follow_write(bucket: Bucket, reader: Bucket, log: EvidenceLog) -> Result<Option<Resolution>> {
    let entry = bucket.sign_blob(generate_write_id(), rand::random::<[u8; 32]>().to_vec().into())?;
    let key = (bucket.id(), entry.entry.header.blob_hash);
    let mut pending = bucket.submit(entry).await?;
    if pending.wait_for_receipt().await.is_none() {
        return Ok(None);
    }
    let receipt_time = Instant::now();
    let mut is_honored = pending.await.is_ok();
    if !is_honored {
        sleep_until((receipt_time + Duration::from_millis(RECEIPT_DEADLINE_MS - 2_000)).into()).await;
        is_honored = reader.head().await?.checkpoint.size > 0;
    }
    // The wait goes on past the deadline, so that the report shows by how much it was missed.
    while !is_honored && log.get_arrival_time(&key).is_none() && receipt_time.elapsed() < 2 * EVIDENCE_DEADLINE {
        sleep(POLL_INTERVAL).await;
    }
    let evidence_delay = log.get_arrival_time(&key).map(|time| time - receipt_time);
    Ok(Some(Resolution { is_honored, evidence_delay }))
}
