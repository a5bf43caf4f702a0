//! The checks after a run: reads each bucket back from its three primaries and gives the checker the whole record.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use bucketlog_client::{Bucket, Error, Refusal};
use bucketlog_proof::ProviderId;
use bytes::Bytes;
use futures::future::{join_all, ready, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::timeout;

use crate::checker::epochs::{Epoch, check_epochs, select_epochs};
use crate::checker::statements::{SignedStatement, check_statements};
use crate::checker::{
    LogEntry, RECEIPT_DEADLINE_US, ReplicaLog, Run, ViolationKind, Violations, check_operations, check_receipts,
    check_replicas, count_collapses, count_unexplained_entries, find_sequence, list_timeouts_with_quorum,
    list_unhonored_receipts,
};
use crate::faults::outages::Outages;
use crate::history::{Operation, OperationKind, Outcome};
use crate::load::buckets::BucketTable;
use crate::load::operations::describe_blob;
use crate::migration::{fetch_epochs, wait_until_settled};
use crate::node::tap::truncate_hash;
use crate::progress::report_progress;
use crate::retry::retry_for;

const TASK_COUNT_PER_THREAD: usize = 128;

/// A task starts its next bucket beside one that has taken this long, up to `MAX_BUCKETS_PER_TASK` at once.
const SLOW_BUCKET_DURATION: Duration = Duration::from_secs(1);
const MAX_BUCKETS_PER_TASK: usize = 8;
/// A provider that has returned no log this often has failed the run, and is asked again only if no other primary answers.
const MAX_UNREADABLE_COUNT_PER_PROVIDER: usize = 100;
/// Once this many buckets per task have waited for a timeout, the others are not read back, so that a broken network
/// ends the run.
const MAX_TIMEOUT_COUNT_PER_TASK: usize = 3 * MAX_BUCKETS_PER_TASK;
/// The difference that is allowed between ledger time and the generator's clock.
const CLOCK_TOLERANCE_MS: u64 = 1000;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

pub struct Verification {
    pub buckets: Arc<BucketTable>,
    pub bucket_numbers: Arc<[u64]>,
    /// Those of one bucket are adjacent.
    pub operations: Arc<Vec<Operation>>,
    /// Sorted.
    pub statements: Vec<SignedStatement>,
    pub equivocators: BTreeSet<usize>,
    pub outages: Outages,
    /// The start of the load, in milliseconds since the Unix epoch.
    pub start_unix_ms: u64,
    pub is_overloaded: bool,
    pub read_back_limit: usize,
    pub thread_count: usize,
    /// The time that a primary has to return a bucket.
    pub catch_up_timeout: Duration,
}

#[derive(Debug, Default, Serialize)]
pub struct CheckSummary {
    pub checked_bucket_count: u64,
    pub read_back_bucket_count: u64,
    /// Replicas that were not read back because their provider was still faulty, or had failed too many others.
    pub skipped_replica_count: u64,
    pub checked_statement_count: u64,
    pub collapse_entry_count: u64,
    /// Collapsed writes that were sent again after the run, and refused.
    pub refused_replay_count: u64,
    /// Includes those that lapsed while their bucket had no quorum, which are not violations.
    pub lapsed_receipt_count: u64,
    /// Writes and reads that timed out in a bucket with a quorum.
    pub timeout_with_quorum_count: u64,
    /// Buckets in which a provider that was told to equivocate signed conflicting statements.
    pub equivocated_bucket_count: u64,
    pub check_seconds: f64,
    pub violations: Violations,
    /// The writes that have a receipt and are not in the final log. Each needs evidence.
    #[serde(skip)]
    pub unhonored_receipts: Vec<Operation>,
    /// The writes that are in the final log without an anchor within their receipt's deadline. Each needs evidence too.
    #[serde(skip)]
    pub late_saves: Vec<Operation>,
    #[serde(skip)]
    pub lapsed_writes: Vec<LateOperation>,
    #[serde(skip)]
    pub timeouts_with_quorum: Vec<LateOperation>,
}

#[derive(Debug)]
pub struct LateOperation {
    pub operation: Operation,
    /// The primaries of each epoch of its bucket.
    pub provider_indexes: Vec<[usize; 3]>,
}

/// What the ledger and the primaries hold of one bucket after the run.
#[derive(Default)]
struct FinalState {
    /// Empty if the ledger does not list them.
    epochs: Vec<Epoch>,
    /// Empty if the bucket was not read back.
    replicas: Vec<ReplicaLog>,
    violations: Violations,
}

#[derive(Default)]
struct Progress {
    /// The index of the first operation that no task has claimed.
    next_index: usize,
    timed_out_bucket_count: usize,
    /// The replicas that returned no log, by provider index.
    unreadable_counts: BTreeMap<usize, usize>,
    summary: CheckSummary,
}

impl Verification {
    pub async fn check_buckets(self) -> Result<CheckSummary> {
        let start = Instant::now();
        let bucket_count = self.operations.chunk_by(Operation::has_same_bucket).count();
        let task_count = self.get_task_count();
        let shared = Arc::new((self, Mutex::new(Progress::default())));
        let spawn_task = |_| {
            let shared = shared.clone();
            tokio::spawn(async move { shared.0.run_task(bucket_count, &shared.1).await })
        };
        let mut tasks = try_join_all((0..task_count).map(spawn_task));
        while timeout(PROGRESS_INTERVAL, &mut tasks).await.ok().transpose()?.is_none() {
            let summary = &shared.1.lock().summary;
            report_progress!(
                "{} of {bucket_count} buckets: {:?}",
                summary.checked_bucket_count,
                summary.violations.counts
            );
        }
        let summary = std::mem::take(&mut shared.1.lock().summary);
        Ok(CheckSummary { check_seconds: start.elapsed().as_secs_f64(), ..summary })
    }

    async fn run_task(&self, bucket_count: usize, progress: &Mutex<Progress>) {
        let mut checks = FuturesUnordered::new();
        while let Some((operations, is_read_back)) = self.claim_bucket(bucket_count, progress) {
            let bucket_index = operations[0].bucket_index;
            checks.push(self.check_bucket(operations, is_read_back, progress).map(move |()| bucket_index));
            timeout(SLOW_BUCKET_DURATION, checks.by_ref().any(|index| ready(index == bucket_index))).await.ok();
            if checks.len() == MAX_BUCKETS_PER_TASK {
                checks.next().await;
            }
        }
        checks.count().await;
    }

    fn get_task_count(&self) -> usize {
        TASK_COUNT_PER_THREAD * self.thread_count
    }

    /// Returns the operations of the next bucket, and whether it belongs to the evenly spaced read-back sample.
    fn claim_bucket(&self, bucket_count: usize, progress: &Mutex<Progress>) -> Option<(&[Operation], bool)> {
        let Progress { next_index, timed_out_bucket_count, summary, .. } = &mut *progress.lock();
        let operations = self.operations[*next_index..].chunk_by(Operation::has_same_bucket).next()?;
        *next_index += operations.len();
        summary.checked_bucket_count += 1;
        let sample_size = self.read_back_limit.min(bucket_count) as u64;
        let is_read_back = summary.read_back_bucket_count
            < summary.checked_bucket_count * sample_size / bucket_count as u64
            && *timed_out_bucket_count < MAX_TIMEOUT_COUNT_PER_TASK * self.get_task_count();
        summary.read_back_bucket_count += u64::from(is_read_back);
        Some((operations, is_read_back))
    }

    async fn check_bucket(&self, operations: &[Operation], is_read_back: bool, progress: &Mutex<Progress>) {
        let bucket_index = operations[0].bucket_index;
        let bucket = self.buckets.attach_bucket(bucket_index, None);
        let key = truncate_hash(&bucket.id().0);
        let statements = &self.statements[self.statements.partition_point(|statement| statement.bucket < key)..];
        let (byzantine, honest): (Vec<SignedStatement>, Vec<SignedStatement>) = statements
            .iter()
            .take_while(|statement| statement.bucket == key)
            .partition(|statement| self.equivocators.contains(&statement.provider_index.into()));
        // A repair moves a bucket without any client noticing.
        let may_have_moved = honest.iter().any(|statement| statement.epoch > 0)
            || operations.iter().any(|operation| operation.epoch > 0 || operation.kind == OperationKind::Migrate);
        // Only the log tells collapse entries from a gap.
        let is_read_back = is_read_back || count_unexplained_entries(operations) > 0;
        let start = Instant::now();
        let FinalState { epochs, replicas, mut violations } =
            self.fetch_final_state(&bucket, operations, is_read_back, may_have_moved, progress).await;
        let first_indexes = self.buckets.get_provider_indexes(bucket_index);
        let provider_indexes = epochs.last().map_or(first_indexes, |epoch| epoch.provider_indexes);

        check_operations(operations, count_collapses(&replicas), &mut violations);
        check_statements(&honest, &mut violations);
        if !epochs.is_empty() {
            check_epochs(&epochs, operations, &honest, &mut violations);
        }
        let has_quorum = |start_us, end_us| {
            select_epochs(&epochs, operations, start_us..end_us)
                .all(|epoch| self.outages.has_quorum(epoch.provider_indexes, start_us..end_us))
        };
        let lapsed_writes =
            check_receipts(operations, |write| find_sequence(&replicas, write), has_quorum, &mut violations);
        let timeouts = list_timeouts_with_quorum(operations, has_quorum);
        for Operation { kind, start_us, .. } in timeouts.iter().filter(|_| !self.is_overloaded) {
            violations.add(ViolationKind::Timeout, format!("{kind:?} at {start_us} us timed out"));
        }
        let mut late_saves = Vec::new();
        for write in &lapsed_writes {
            if let Some(sequence) = find_sequence(&replicas, write)
                && self.is_saved_late(&bucket, write, sequence).await
            {
                late_saves.push(*write);
            }
        }
        let mut equivocations = Violations::default();
        check_statements(&byzantine, &mut equivocations);

        let mut is_replay_refused = false;
        if !replicas.is_empty() {
            check_replicas(&bucket.id().0, &replicas, operations, &honest, &epochs, &mut violations);
            let is_suspect = epochs.len() > 1
                || self.outages.is_affected(provider_indexes, u64::MAX)
                || operations.iter().any(|operation| operation.outcome == Outcome::Unavailable);
            let is_stalled = violations.counts.contains_key(&ViolationKind::StalledBucket);
            if !is_stalled && replicas.len() > 1 {
                is_replay_refused = self.check_replay(&bucket, operations, &mut violations).await;
            }
            if is_suspect
                && !is_stalled
                && replicas.len() > 1
                && let Err(error) = bucket.append(Bytes::from_static(b"probe")).await
            {
                violations.add(ViolationKind::StalledBucket, format!("a write after all faults ended failed: {error}"));
            }
        }

        let unhonored_receipts = list_unhonored_receipts(&replicas, operations);
        let Progress { timed_out_bucket_count, unreadable_counts, summary, .. } = &mut *progress.lock();
        for replica in replicas.iter().filter(|replica| replica.entries.is_err()) {
            *unreadable_counts.entry(replica.provider_index).or_default() += 1;
        }
        let has_timed_out = !violations.counts.is_empty() && start.elapsed() >= self.catch_up_timeout / 2;
        *timed_out_bucket_count += usize::from(has_timed_out);
        summary.unhonored_receipts.extend(unhonored_receipts);
        summary.late_saves.extend(late_saves);
        summary.skipped_replica_count += if replicas.is_empty() { 0 } else { 3 - replicas.len() as u64 };
        summary.collapse_entry_count += count_collapses(&replicas);
        summary.refused_replay_count += u64::from(is_replay_refused);
        summary.checked_statement_count += honest.len() as u64;
        summary.lapsed_receipt_count += lapsed_writes.len() as u64;
        summary.timeout_with_quorum_count += timeouts.len() as u64;
        let add_primaries = |operation| LateOperation {
            operation,
            provider_indexes: epochs.iter().map(|epoch| epoch.provider_indexes).collect(),
        };
        summary.lapsed_writes.extend(lapsed_writes.into_iter().map(add_primaries));
        summary.timeouts_with_quorum.extend(timeouts.into_iter().map(add_primaries));
        summary.equivocated_bucket_count += u64::from(!equivocations.counts.is_empty());
        let number = self.bucket_numbers[bucket_index as usize];
        summary
            .violations
            .merge(violations, format_args!("bucket {number} ({:?}) on {provider_indexes:?}: ", bucket.id()));
    }

    /// Returns true if no primary proves that `write`, which is entry `sequence`, was saved within its receipt's deadline.
    /// A ledger outage pauses that deadline, so the write is then not judged.
    async fn is_saved_late(&self, bucket: &Bucket, write: &Operation, sequence: u64) -> bool {
        let receipt_us = write.start_us + u64::from(write.receipt_latency_us.unwrap_or(0));
        let deadline_us = receipt_us + RECEIPT_DEADLINE_US;
        let is_timely = async |provider| {
            let anchor = bucket.pin_provider(provider).ok()?.prove(sequence).await.ok()?.anchor?;
            Some(anchor.record.time_ms <= self.start_unix_ms + deadline_us / 1000 + CLOCK_TOLERANCE_MS)
        };
        self.outages.has_ledger_majority(receipt_us..deadline_us)
            && !join_all(bucket.record().primaries.0.map(is_timely)).await.contains(&Some(true))
    }

    /// Sends a saved write again. It must keep its sequence number or, only if it is collapsed, be refused. Returns true in
    /// that case.
    async fn check_replay(&self, bucket: &Bucket, operations: &[Operation], violations: &mut Violations) -> bool {
        let Some(entry) = self.buckets.take_replay_entry(operations[0].bucket_index) else { return false };
        let mut writes =
            operations.iter().filter(|write| write.is_append() && write.blob_hash == entry.entry.header.blob_hash.0);
        let (Some(write), None) = (writes.next().filter(|write| write.is_saved()), writes.next()) else { return false };
        match bucket.submit_batch(vec![entry]).await.map(|saved| saved[0].sequence) {
            Ok(sequence) if sequence == write.sequence => {}
            Err(Error::Refused { refusal: Refusal::Expired { .. }, .. })
                if bucket.read(write.sequence).await.is_ok_and(|entry| entry.collapsed_run.is_some()) =>
            {
                return true;
            }
            result => violations
                .add(ViolationKind::Duplicate, format!("sending entry {} again gave {result:?}", write.sequence)),
        }
        false
    }

    /// Reads back a bucket that is in the sample or has moved. One that neither is nor `may_have_moved` is assumed to be
    /// in its first epoch.
    async fn fetch_final_state(
        &self,
        bucket: &Bucket,
        operations: &[Operation],
        is_sampled: bool,
        may_have_moved: bool,
        progress: &Mutex<Progress>,
    ) -> FinalState {
        let provider_indexes = self.buckets.get_provider_indexes(operations[0].bucket_index);
        let epochs = vec![Epoch { number: 0, provider_indexes, first: None, seal: None }];
        let mut state = FinalState { epochs, ..FinalState::default() };
        if !is_sampled && !may_have_moved {
            return state;
        }
        loop {
            let settled_epoch = wait_until_settled(self.buckets.client(), bucket.id(), self.catch_up_timeout).await;
            if let Err(error) = &settled_epoch {
                state.violations.add(ViolationKind::StalledMigration, format!("{error:#}"));
            }
            if !matches!(settled_epoch, Ok(0)) {
                match retry_for(self.catch_up_timeout, || fetch_epochs(&self.buckets, bucket)).await {
                    Ok(epochs) => state.epochs = epochs,
                    Err(error) => {
                        state.violations.add(ViolationKind::BrokenMigration, format!("{error:#}"));
                        return FinalState { epochs: Vec::new(), ..state };
                    }
                }
            }
            let Some(epoch) = state.epochs.last().filter(|epoch| is_sampled || epoch.number > 0) else { return state };
            let skipped_indexes = self.list_skipped_primaries(epoch, progress);
            // A fresh head needs a quorum. Without one, each primary is still asked for what it holds.
            if skipped_indexes.len() < 2
                && let Err(error) = retry_for(self.catch_up_timeout, || bucket.head()).await
            {
                state.violations.add(ViolationKind::StalledBucket, format!("a fresh read failed: {error}"));
            }
            let mut replicas = self.read_replicas(bucket, epoch, operations, &skipped_indexes).await;
            let has_no_log = |replicas: &Vec<ReplicaLog>| replicas.iter().all(|replica| replica.entries.is_err());
            if !skipped_indexes.is_empty() && replicas.as_ref().is_some_and(has_no_log) {
                replicas = self.read_replicas(bucket, epoch, operations, &[]).await;
            }
            if let Some(replicas) = replicas {
                return FinalState { replicas, ..state };
            }
        }
    }

    fn list_skipped_primaries(&self, epoch: &Epoch, progress: &Mutex<Progress>) -> Vec<usize> {
        // One faulty primary is within the fault model. More excuse nothing.
        let faulty_index = epoch.provider_indexes.into_iter().find(|index| self.outages.is_still_faulty(*index));
        let unreadable_counts = &progress.lock().unreadable_counts;
        let is_skipped = |index: &usize| {
            Some(*index) == faulty_index || unreadable_counts.get(index) >= Some(&MAX_UNREADABLE_COUNT_PER_PROVIDER)
        };
        epoch.provider_indexes.into_iter().filter(is_skipped).collect()
    }

    /// Returns `None` if a repair ends `epoch` meanwhile, after which its primaries owe no answer.
    async fn read_replicas(
        &self,
        bucket: &Bucket,
        epoch: &Epoch,
        operations: &[Operation],
        skipped_indexes: &[usize],
    ) -> Option<Vec<ReplicaLog>> {
        let size = operations.iter().map(|operation| operation.size).max().unwrap_or(0);
        let (bucket_index, record) = (operations[0].bucket_index, bucket.record());
        if record.epoch > epoch.number {
            return None;
        }
        let known = bucket.get_checkpoint_with_peaks();
        let attach_bucket = || self.buckets.attach_record(bucket_index, record, Some(known.clone()));
        let read_replica = async |(provider, provider_index)| {
            let attempt_read = || async {
                let result = read_log(attach_bucket(), provider, size).await;
                let has_moved =
                    result.is_err() && bucket.refresh_record().await.is_ok_and(|record| record.epoch > epoch.number);
                if has_moved { Ok(None) } else { result.map(Some).map_err(|error| error.to_string()) }
            };
            let entries = retry_for(self.catch_up_timeout, attempt_read).await.transpose()?;
            Some(ReplicaLog { provider_index, entries })
        };
        let primaries = record.primaries.0.into_iter().zip(epoch.provider_indexes);
        let primaries = primaries.filter(|(_, index)| !skipped_indexes.contains(index));
        join_all(primaries.map(read_replica)).await.into_iter().collect()
    }
}

/// Reads all that `provider` holds, which must extend the handle's checkpoint and have at least `min_size` entries.
async fn read_log(bucket: Bucket, provider: ProviderId, min_size: u64) -> Result<Vec<LogEntry>, Error> {
    let bucket = bucket.pin_provider(provider)?;
    loop {
        // Pages from either side of a collapse entry form no log. Without writes, only a few such entries follow.
        let (log, min_page_size) = read_pages(&bucket, min_size).await?;
        if log.iter().skip(min_page_size as usize).all(|entry| entry.get_collapse_number().is_none()) {
            return Ok(log);
        }
    }
}

/// Returns the entries, and the smallest size of a checkpoint at which any was read.
async fn read_pages(bucket: &Bucket, min_size: u64) -> Result<(Vec<LogEntry>, u64), Error> {
    let mut min_page_size = u64::MAX;
    let (mut log, known_size) = (Vec::<LogEntry>::new(), bucket.get_known_checkpoint().size);
    let mut size = match known_size.max(min_size) {
        0 => bucket.read_latest().await?.map_or(0, |entry| entry.checkpoint.size),
        // A range beyond the known checkpoint would need a quorum, and a single entry needs only `provider`.
        size if size > known_size => bucket.read(size - 1).await?.checkpoint.size,
        size => size,
    };
    while (log.len() as u64) < size {
        let mut entries = bucket.read_range(log.len() as u64..size);
        while let Some(entry) = entries.try_next().await? {
            (size, min_page_size) = (size.max(entry.checkpoint.size), min_page_size.min(entry.checkpoint.size));
            let (blob_length, blob_hash) = describe_blob(&entry);
            let run = entry.collapsed_run.map(|run| {
                let previous = log.last().and_then(|last| last.run.clone());
                previous.filter(|previous| previous.sequences == run.bounds.sequences).unwrap_or_else(|| {
                    let subtrees = run.subtrees.iter().map(|hash| hash.0).collect();
                    Run { sequences: run.bounds.sequences.clone(), end_offset: run.bounds.bytes.end, subtrees }.into()
                })
            });
            log.push(LogEntry {
                kind: entry.header.kind as u8,
                is_deleted: entry.deleted_by.is_some(),
                write_id: entry.header.write_id.0,
                writer: entry.header.writer.0,
                blob_length,
                blob_hash,
                run,
            });
        }
    }
    Ok((log, min_page_size))
}
