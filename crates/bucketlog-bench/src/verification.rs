//! The checks after a run: reads each bucket back from its three primaries and gives the checker the whole record.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use bucketlog_client::{Bucket, Error};
use bucketlog_proof::{BucketRecord, ProviderId};
use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use serde::Serialize;

use crate::checker::epochs::{Epoch, check_epochs};
use crate::checker::statements::{SignedStatement, check_statements};
use crate::checker::{
    LogEntry, ReplicaLog, ViolationKind, Violations, check_operations, check_receipts, check_replicas,
};
use crate::faults::outages::Outages;
use crate::history::{Operation, OperationKind, Outcome};
use crate::load::buckets::BucketTable;
use crate::load::generator::describe_blob;
use crate::migration::{fetch_epochs, wait_until_settled};
use crate::node::tap::truncate_hash;
use crate::progress::create_progress_bar;
use crate::retry::retry_for;

const TASK_COUNT: usize = 128;

/// After this many buckets with violations, the others are not read back, so that a broken provider ends the run.
const MAX_FAILED_BUCKET_COUNT: usize = 100;

pub struct Verification {
    pub buckets: Arc<BucketTable>,
    pub bucket_numbers: Arc<[u64]>,
    /// Those of one bucket are adjacent.
    pub operations: Arc<Vec<Operation>>,
    /// Sorted.
    pub statements: Vec<SignedStatement>,
    pub equivocators: BTreeSet<usize>,
    pub outages: Outages,
    pub read_back_limit: usize,
    /// The time that a primary has to return a bucket.
    pub catch_up_timeout: Duration,
}

#[derive(Debug, Default, Serialize)]
pub struct CheckSummary {
    pub checked_bucket_count: u64,
    pub read_back_bucket_count: u64,
    pub checked_statement_count: u64,
    /// Includes those that lapsed while their bucket had no quorum, which are not violations.
    pub lapsed_receipt_count: u64,
    /// Buckets in which a provider that was told to equivocate signed conflicting statements.
    pub equivocated_bucket_count: u64,
    pub check_seconds: f64,
    pub violations: Violations,
}

#[derive(Default)]
struct Progress {
    /// The index of the first operation that no task has claimed.
    next_index: usize,
    failed_bucket_count: usize,
    summary: CheckSummary,
}

impl Verification {
    pub async fn check_buckets(self) -> Result<CheckSummary> {
        let start = Instant::now();
        let bucket_count = self.operations.chunk_by(Operation::has_same_bucket).count();
        let shared = Arc::new((self, Mutex::new(Progress::default())));
        let progress_bar = create_progress_bar("checking buckets", bucket_count);
        let spawn_task = |_| {
            let (shared, progress_bar) = (shared.clone(), progress_bar.clone());
            tokio::spawn(async move {
                let (verification, progress) = &*shared;
                while let Some((operations, is_read_back)) = verification.claim_bucket(bucket_count, progress) {
                    verification.check_bucket(operations, is_read_back, progress).await;
                    progress_bar.inc(1);
                }
            })
        };
        try_join_all((0..TASK_COUNT).map(spawn_task)).await?;
        let summary = std::mem::take(&mut shared.1.lock().summary);
        Ok(CheckSummary { check_seconds: start.elapsed().as_secs_f64(), ..summary })
    }

    /// Returns the operations of the next bucket, and whether it belongs to the evenly spaced read-back sample.
    fn claim_bucket(&self, bucket_count: usize, progress: &Mutex<Progress>) -> Option<(&[Operation], bool)> {
        let Progress { next_index, failed_bucket_count, summary } = &mut *progress.lock();
        let operations = self.operations[*next_index..].chunk_by(Operation::has_same_bucket).next()?;
        *next_index += operations.len();
        summary.checked_bucket_count += 1;
        let sample_size = self.read_back_limit.min(bucket_count) as u64;
        let is_read_back = summary.read_back_bucket_count
            < summary.checked_bucket_count * sample_size / bucket_count as u64
            && *failed_bucket_count < MAX_FAILED_BUCKET_COUNT;
        summary.read_back_bucket_count += u64::from(is_read_back);
        Some((operations, is_read_back))
    }

    async fn check_bucket(&self, operations: &[Operation], is_read_back: bool, progress: &Mutex<Progress>) {
        let bucket_index = operations[0].bucket_index;
        let bucket = self.buckets.attach_bucket(bucket_index, None);
        let key = truncate_hash(&bucket.id().0);
        let statements = &self.statements[self.statements.partition_point(|statement| statement.bucket < key)..];
        let (cheating, honest): (Vec<SignedStatement>, Vec<SignedStatement>) = statements
            .iter()
            .take_while(|statement| statement.bucket == key)
            .partition(|statement| self.equivocators.contains(&statement.provider_index.into()));
        // A repair moves a bucket without any client noticing.
        let may_have_moved = honest.iter().any(|statement| statement.epoch > 0)
            || operations.iter().any(|operation| operation.epoch > 0 || operation.kind == OperationKind::Migrate);
        let mut violations = Violations::default();
        let epochs =
            self.list_epochs(&bucket, bucket_index, is_read_back || may_have_moved).await.unwrap_or_else(|error| {
                violations.add(ViolationKind::BrokenMigration, format!("{error:#}"));
                Vec::new()
            });
        let first_indexes = self.buckets.get_provider_indexes(bucket_index);
        let provider_indexes = epochs.last().map_or(first_indexes, |epoch| epoch.provider_indexes);
        let is_read_back = !epochs.is_empty() && (is_read_back || epochs.len() > 1);

        check_operations(operations, &mut violations);
        check_statements(&honest, &mut violations);
        if !epochs.is_empty() {
            check_epochs(&epochs, operations, &honest, &mut violations);
        }
        let has_quorum = |start_us, end_us| {
            epochs.iter().all(|epoch| self.outages.has_quorum(epoch.provider_indexes, start_us..end_us))
        };
        let lapsed_count = check_receipts(operations, has_quorum, &mut violations);
        let mut equivocations = Violations::default();
        check_statements(&cheating, &mut equivocations);

        if is_read_back {
            let size = operations.iter().map(|operation| operation.size).max().unwrap_or(0);
            let record = bucket.record();
            let read_replica = |(provider, provider_index)| async move {
                let entries =
                    retry_for(self.catch_up_timeout, || self.read_log((bucket_index, record), provider, size)).await;
                ReplicaLog { provider_index, entries: entries.map_err(|error| error.to_string()) }
            };
            let replicas =
                join_all(bucket.record().primaries.0.into_iter().zip(provider_indexes).map(read_replica)).await;
            check_replicas(&bucket.id().0, &replicas, operations, &honest, &epochs, &mut violations);
            let is_suspect = epochs.len() > 1
                || self.outages.is_affected(provider_indexes, u64::MAX)
                || operations.iter().any(|operation| operation.outcome == Outcome::Unavailable);
            if is_suspect && let Err(error) = bucket.append(Bytes::from_static(b"probe")).await {
                violations.add(ViolationKind::StalledBucket, format!("a write after all faults ended failed: {error}"));
            }
        }

        let Progress { failed_bucket_count, summary, .. } = &mut *progress.lock();
        *failed_bucket_count += usize::from(!violations.counts.is_empty());
        summary.checked_statement_count += honest.len() as u64;
        summary.lapsed_receipt_count += lapsed_count;
        summary.equivocated_bucket_count += u64::from(!equivocations.counts.is_empty());
        let number = self.bucket_numbers[bucket_index as usize];
        summary
            .violations
            .merge(violations, format_args!("bucket {number} ({:?}) on {provider_indexes:?}: ", bucket.id()));
    }

    /// Without `should_ask_ledger`, assumes that the bucket is still in its first epoch.
    async fn list_epochs(&self, bucket: &Bucket, bucket_index: u32, should_ask_ledger: bool) -> Result<Vec<Epoch>> {
        if !should_ask_ledger {
            let provider_indexes = self.buckets.get_provider_indexes(bucket_index);
            return Ok(vec![Epoch { number: 0, provider_indexes, first: None, seal: None }]);
        }
        wait_until_settled(self.buckets.client(), bucket.id(), self.catch_up_timeout).await?;
        retry_for(self.catch_up_timeout, || fetch_epochs(&self.buckets, bucket)).await
    }

    /// Reads all that `provider` holds, which must be at least `min_size` entries, through a handle with no state.
    async fn read_log(
        &self,
        (bucket_index, record): (u32, BucketRecord),
        provider: ProviderId,
        min_size: u64,
    ) -> Result<Vec<LogEntry>, Error> {
        let bucket: Bucket = self.buckets.attach_record(bucket_index, record, None).pin_provider(provider)?;
        let mut log = Vec::new();
        let mut size = match min_size {
            0 => bucket.read_latest().await?.map_or(0, |entry| entry.checkpoint.size),
            _ => min_size,
        };
        while (log.len() as u64) < size {
            let mut entries = bucket.read_range(log.len() as u64..size);
            while let Some(entry) = entries.try_next().await? {
                size = size.max(entry.checkpoint.size);
                let (blob_length, blob_hash) = describe_blob(&entry);
                log.push(LogEntry {
                    kind: entry.header.kind as u8,
                    is_deleted: entry.deleted_by.is_some(),
                    write_id: entry.header.write_id.0,
                    writer: entry.header.writer.0,
                    blob_length,
                    blob_hash,
                });
            }
        }
        Ok(log)
    }
}
