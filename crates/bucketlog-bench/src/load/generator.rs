//! Drives a workload through the public SDK.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use bucketlog_client::{
    AuditOutcome, AuditScope, Bucket, Error, InputError, LogEntry, Source, UnavailableCause, generate_write_id,
};
use bucketlog_proof::{Checkpoint, Deletion};
use futures::future::try_join_all;
use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, spawn_blocking};

use super::buckets::BucketTable;
use super::recorder::{PendingOperation, Recorder};
use super::workload::{Arrival, OperationMix, Workload};
use crate::history::{Hash, Operation, OperationKind, Outcome};
use crate::migration::{MigrationPlan, run_migration};
use crate::options::MAX_IN_FLIGHT_COUNT;

/// An open loop wakes at multiples of this interval, which bounds its wake-ups. The wait counts as latency.
const TICK_US: u64 = 500;
const MAX_SLEEP: Duration = Duration::from_millis(100);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(2);

pub struct Generator {
    pub recorder: Arc<Recorder>,
    buckets: Arc<BucketTable>,
    workload: Workload,
    migrations: MigrationPlan,
    /// No operation starts after this time.
    end_us: AtomicU64,
}

impl Generator {
    /// `start` is time 0 of the workload, and may be in the future.
    pub fn new(buckets: Arc<BucketTable>, workload: Workload, migrations: MigrationPlan, start: Instant) -> Arc<Self> {
        let recorder = Arc::new(Recorder::new(start, &workload));
        Arc::new(Self { recorder, buckets, end_us: AtomicU64::new(workload.get_duration_us()), workload, migrations })
    }

    pub fn get_end_us(&self) -> u64 {
        self.end_us.load(Ordering::Relaxed)
    }

    /// Ends the load early, at `end_us`. Operations in flight continue.
    pub fn stop_arrivals(&self, end_us: u64) {
        self.end_us.fetch_min(end_us, Ordering::Relaxed);
    }

    /// Starts every operation, on `thread_count` threads in an open loop, and returns when all have ended.
    pub async fn run_workload(self: &Arc<Self>, thread_count: usize) -> Result<()> {
        let tasks: Vec<JoinHandle<()>> = match &self.workload {
            Workload::ClosedLoop { concurrency, mix, .. } => (0..*concurrency as usize)
                .map(|index| tokio::spawn(self.clone().run_closed_loop(mix.clone(), index)))
                .collect(),
            Workload::OpenLoop { rate, mix, .. } => {
                let spawn_stream = |index| {
                    let (generator, rate, mix) = (self.clone(), *rate, mix.clone());
                    spawn_blocking(move || generator.run_open_loop(mix.generate_arrivals(rate, index, thread_count)))
                };
                (0..thread_count).map(spawn_stream).collect()
            }
            Workload::Trace(arrivals) => {
                // One thread replays all of a bucket's rows, so they are submitted in order.
                let spawn_stream = |index| {
                    let (generator, arrivals) = (self.clone(), arrivals.clone());
                    let is_own = move |arrival: &Arrival| arrival.bucket_index as usize % thread_count == index;
                    spawn_blocking(move || generator.run_open_loop(arrivals.iter().copied().filter(is_own)))
                };
                (0..thread_count).map(spawn_stream).collect()
            }
        };
        tokio::try_join!(try_join_all(tasks), tokio::spawn(self.clone().run_migrations()))?;
        while self.recorder.counters.in_flight_count.load(Ordering::Acquire) > 0 {
            tokio::time::sleep(DRAIN_POLL_INTERVAL).await;
        }
        Ok(())
    }

    fn run_open_loop(&self, arrivals: impl Iterator<Item = Arrival>) {
        let mut random = SmallRng::from_rng(&mut rand::rng());
        for arrival in arrivals {
            let due_time = self.recorder.start + Duration::from_micros(arrival.time_us.next_multiple_of(TICK_US));
            loop {
                if arrival.time_us > self.get_end_us() {
                    return;
                }
                let Some(remaining) = due_time.checked_duration_since(Instant::now()) else { break };
                std::thread::sleep(remaining.min(MAX_SLEEP));
            }
            self.start_operation(arrival, &mut random, None);
        }
    }

    async fn run_migrations(self: Arc<Self>) {
        let mut random = SmallRng::from_rng(&mut rand::rng());
        let mut completions = Vec::new();
        for arrival in self.migrations.arrivals.iter().take_while(|arrival| arrival.time_us <= self.get_end_us()) {
            tokio::time::sleep_until((self.recorder.start + Duration::from_micros(arrival.time_us)).into()).await;
            let (completion, completed) = oneshot::channel();
            self.start_operation(*arrival, &mut random, Some(completion));
            completions.extend(self.migrations.tail_us.map(|_| completed));
        }
        if let Some(tail_us) = self.migrations.tail_us {
            futures::future::join_all(completions).await;
            self.stop_arrivals(self.recorder.get_elapsed_us() + tail_us);
        }
    }

    async fn run_closed_loop(self: Arc<Self>, mix: OperationMix, stream_index: usize) {
        let mut mix_random = mix.create_random(stream_index);
        let mut random = SmallRng::from_rng(&mut rand::rng());
        tokio::time::sleep_until(self.recorder.start.into()).await;
        while let Some(time_us) = Some(self.recorder.get_elapsed_us()).filter(|time_us| *time_us < self.get_end_us()) {
            let (completion, completed) = oneshot::channel();
            if !self.start_operation(mix.sample_arrival(&mut mix_random, time_us), &mut random, Some(completion)) {
                tokio::time::sleep(DRAIN_POLL_INTERVAL).await;
            }
            completed.await.ok();
        }
    }

    /// Returns false if the operation was dropped.
    fn start_operation(
        &self,
        arrival: Arrival,
        random: &mut SmallRng,
        completion: Option<oneshot::Sender<()>>,
    ) -> bool {
        let Arrival { time_us, kind, bucket_index, device, blob_length, destination } = arrival;
        let mut pending =
            self.recorder.begin_operation(Operation::new(kind, bucket_index, device, time_us), completion);
        if self.recorder.counters.in_flight_count.load(Ordering::Relaxed) > MAX_IN_FLIGHT_COUNT.into() {
            return false;
        }
        if kind == OperationKind::Migrate {
            self.recorder.moved_buckets.insert_bucket(bucket_index);
        }
        let known = self.recorder.get_known_checkpoint(bucket_index, device);
        let bucket = self.recorder.moved_buckets.get_handle((bucket_index, device), known, |record| match record {
            Some(record) => self.buckets.attach_record(bucket_index, record, known),
            None => self.buckets.attach_bucket(bucket_index, known),
        });
        if kind == OperationKind::Migrate {
            match self.buckets.select_destination(destination, &bucket.record().primaries, random) {
                Ok(primaries) => drop(tokio::spawn(run_migration(bucket, primaries, pending))),
                Err(error) => pending.set_error(&InputError::Application(Source::new(error.to_string())).into()),
            }
            return true;
        }
        if kind == OperationKind::Audit {
            tokio::spawn(run_audit(bucket, pending));
            return true;
        }
        if kind != OperationKind::Append {
            tokio::spawn(run_read(bucket, pending, random.random()));
            return true;
        }
        pending.operation.deleted_sequence = self.recorder.take_live_sequence(bucket_index, random);
        let entry = if let Some(sequence) = pending.operation.deleted_sequence {
            let deletions = Deletion::split_ranges(std::iter::once(sequence..sequence + 1));
            bucket.sign_deletion(generate_write_id(), &deletions[0])
        } else {
            let mut blob = vec![0; blob_length as usize];
            random.fill_bytes(&mut blob);
            bucket.sign_blob(generate_write_id(), blob.into())
        };
        let entry = entry.expect("the plan validates blob lengths");
        let header = &entry.entry.header;
        (pending.operation.blob_length, pending.operation.blob_hash) = (header.blob_length, header.blob_hash.0);
        pending.operation.submit_latency_us = pending.get_latency_us();
        bucket.try_submit(entry, pending).is_ok()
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

async fn run_read(bucket: Bucket, mut pending: PendingOperation, random_value: u64) {
    match read_entry(&bucket, pending.operation.kind, random_value).await {
        Ok(Some(entry)) => {
            let operation = &mut pending.operation;
            (operation.sequence, operation.deleted_sequence) =
                (entry.sequence, entry.deleted_by.map(|_| entry.sequence));
            (operation.blob_length, operation.blob_hash) = describe_blob(&entry);
            pending.set_success(Outcome::Ok, entry.checkpoint);
        }
        Ok(None) => pending.set_success(Outcome::Empty, Checkpoint::initial(bucket.id())),
        Err(error) => pending.set_error(&error),
    }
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
