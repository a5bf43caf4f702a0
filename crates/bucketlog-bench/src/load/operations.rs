//! Runs one operation through the public SDK, and records its result.

use std::time::Duration;

use bucketlog_client::{
    AppendObserver, AuditOutcome, AuditScope, Bucket, Error, InputError, LogEntry, Saved, Source, UnavailableCause,
    generate_write_id,
};
use bucketlog_proof::{Checkpoint, Deletion, Receipt};
use rand::rngs::SmallRng;
use rand::{Rng, RngExt};

use super::buckets::BucketTable;
use super::recorder::PendingOperation;
use super::workload::Arrival;
use crate::history::{Hash, Operation, OperationKind, Outcome};
use crate::migration::run_migration;

/// Leaves a fresh read 2 s until the deadline of a receipt.
const RECEIPT_CHECK_DELAY_US: u64 = 28_000_000;

/// Starts `arrival` on `bucket` without waiting for it. Returns false if the client had no capacity for it.
pub fn run_operation(
    bucket: Bucket,
    arrival: Arrival,
    mut pending: PendingOperation,
    buckets: &BucketTable,
    random: &mut SmallRng,
) -> bool {
    let Arrival { kind, bucket_index, blob_length, destination, .. } = arrival;
    pending.set_handle(&bucket);
    if kind == OperationKind::Migrate {
        match buckets.select_destination(destination, &bucket.record().primaries, random) {
            Ok(primaries) => drop(tokio::spawn(run_migration(bucket, primaries, pending))),
            Err(error) => pending.set_error(&InputError::Application(Source::new(error.to_string())).into()),
        }
        return true;
    }
    if kind == OperationKind::Audit {
        tokio::spawn(run_audit(bucket, pending));
        return true;
    }
    if kind == OperationKind::ReadHead {
        tokio::spawn(run_head_read(bucket, pending));
        return true;
    }
    if kind != OperationKind::Append {
        tokio::spawn(run_read(bucket, pending, random.random()));
        return true;
    }
    pending.operation.deleted_sequence = pending.recorder.take_live_sequence(bucket_index, random);
    let entry = if let Some(sequence) = pending.operation.deleted_sequence {
        let deletions = Deletion::split_ranges(std::iter::once(sequence..sequence + 1));
        bucket.sign_deletion(generate_write_id(), &deletions[0])
    } else {
        let mut blob = vec![0; blob_length as usize];
        random.fill_bytes(&mut blob);
        bucket.sign_blob(generate_write_id(), blob.into())
    };
    let entry = entry.expect("the plan validates blob lengths");
    buckets.keep_replay_entry(bucket_index, &entry);
    let header = &entry.entry.header;
    (pending.operation.blob_length, pending.operation.blob_hash) = (header.blob_length, header.blob_hash.0);
    pending.operation.submit_latency_us = pending.get_latency_us();
    bucket.try_submit(entry, PendingAppend { pending, bucket: bucket.clone() }).is_ok()
}

struct PendingAppend {
    pending: PendingOperation,
    bucket: Bucket,
}

impl AppendObserver for PendingAppend {
    fn handle_receipt(&mut self, receipt: &Receipt) {
        self.pending.handle_receipt(receipt);
    }

    /// If the append times out before its receipt's deadline, a later fresh head shows whether the receipt is honored.
    fn handle_result(&mut self, result: Result<Saved, Error>) {
        self.pending.handle_result(result);
        let Operation { outcome, bucket_index, device, start_us, receipt_latency_us, .. } = self.pending.operation;
        let Some(latency_us) = receipt_latency_us.filter(|_| outcome == Outcome::Unavailable) else { return };
        let (recorder, time_us) =
            (self.pending.recorder.clone(), start_us + u64::from(latency_us) + RECEIPT_CHECK_DELAY_US);
        if time_us > recorder.get_elapsed_us() {
            let operation = Operation::new(OperationKind::ReadHead, bucket_index, device, time_us);
            let (pending, bucket) = (recorder.begin_operation(operation, None), self.bucket.clone());
            tokio::spawn(async move {
                tokio::time::sleep_until((recorder.start + Duration::from_micros(time_us)).into()).await;
                run_head_read(bucket, pending).await;
            });
        }
    }
}

async fn run_audit(bucket: Bucket, mut pending: PendingOperation) {
    let report = match bucket.audit(AuditScope::default()).await {
        Ok(report) => report,
        Err(error) => return pending.set_error(&error),
    };
    let mut outcome = Outcome::Ok;
    for audit in report.providers {
        match audit.outcome {
            AuditOutcome::Passed => {}
            AuditOutcome::Failed { .. } => outcome = Outcome::Evidence,
            AuditOutcome::Inconclusive { reason } => {
                return pending.set_error(&UnavailableCause::Application(Source::new(reason)).into());
            }
        }
    }
    pending.set_success(outcome, report.checkpoint);
}

async fn run_head_read(bucket: Bucket, mut pending: PendingOperation) {
    match bucket.head().await {
        Ok(head) => pending.set_success(Outcome::Ok, head.checkpoint),
        Err(error) => pending.set_error(&error),
    }
}

async fn run_read(bucket: Bucket, mut pending: PendingOperation, random_value: u64) {
    match read_entry(&bucket, pending.operation.kind, random_value).await {
        Ok(Some(entry)) => {
            describe_entry(&mut pending.operation, &entry);
            pending.set_success(Outcome::Ok, entry.checkpoint);
        }
        Ok(None) => pending.set_success(Outcome::Empty, Checkpoint::initial(bucket.id())),
        Err(error) => pending.set_error(&error),
    }
}

/// Records in `operation` that it returned `entry`.
pub fn describe_entry(operation: &mut Operation, entry: &LogEntry) {
    (operation.sequence, operation.deleted_sequence) = (entry.sequence, entry.deleted_by.map(|_| entry.sequence));
    (operation.blob_length, operation.blob_hash) = describe_blob(entry);
}

/// Returns the length and hash of the bytes that a read returned or, for a deleted entry, those in its header.
pub fn describe_blob(entry: &LogEntry) -> (u32, Hash) {
    match entry.deleted_by {
        Some(_) => (entry.header.blob_length, entry.header.blob_hash.0),
        None => (entry.blob.len() as u32, blake3::hash(&entry.blob).into()),
    }
}

async fn read_entry(bucket: &Bucket, kind: OperationKind, random_value: u64) -> Result<Option<LogEntry>, Error> {
    if kind == OperationKind::ReadFresh {
        let checkpoint = bucket.head().await?.checkpoint;
        let Some(sequence) = checkpoint.size.checked_sub(1) else { return Ok(None) };
        return Ok(Some(LogEntry { checkpoint, ..bucket.read(sequence).await? }));
    }
    if kind == OperationKind::ReadLatest || bucket.get_known_checkpoint().size == 0 {
        let latest = bucket.read_latest().await?;
        if kind == OperationKind::ReadLatest || latest.is_none() {
            return Ok(latest);
        }
    }
    bucket.read(random_value % bucket.get_known_checkpoint().size.max(1)).await.map(Some)
}
