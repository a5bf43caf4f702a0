//! Drives a workload through the public SDK.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::try_join_all;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, spawn_blocking};

use super::buckets::BucketTable;
use super::operations::run_operation;
use super::recorder::Recorder;
use super::workload::{Arrival, OperationMix, Workload};
use crate::devices::Devices;
use crate::history::{Operation, OperationKind};
use crate::migration::MigrationPlan;
use crate::options::MAX_IN_FLIGHT_COUNT;

/// An open loop wakes at multiples of this interval, which bounds its wake-ups. The wait counts as latency.
const TICK_US: u64 = 500;
const MAX_SLEEP: Duration = Duration::from_millis(100);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(2);

pub struct Generator {
    pub recorder: Arc<Recorder>,
    buckets: Arc<BucketTable>,
    devices: Arc<Devices>,
    workload: Workload,
    migrations: MigrationPlan,
    /// No operation starts after this time.
    end_us: AtomicU64,
}

impl Generator {
    /// `start` is time 0 of the workload, and may be in the future.
    pub fn new(
        buckets: Arc<BucketTable>,
        devices: Arc<Devices>,
        workload: Workload,
        migrations: MigrationPlan,
        start: Instant,
    ) -> Arc<Self> {
        let recorder = Arc::new(Recorder::new(start, &workload));
        Arc::new(Self {
            recorder,
            buckets,
            devices,
            end_us: AtomicU64::new(workload.get_duration_us()),
            workload,
            migrations,
        })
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
            Workload::Devices(plan) => {
                let generator = self.clone();
                let get_end_us = move || generator.get_end_us();
                vec![tokio::spawn(self.devices.clone().run_schedules(plan.clone(), self.recorder.clone(), get_end_us))]
            }
            Workload::Trace { arrivals, .. } => {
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
        let Arrival { time_us, kind, bucket_index, device, .. } = arrival;
        let pending = self.recorder.begin_operation(Operation::new(kind, bucket_index, device, time_us), completion);
        if self.recorder.counters.in_flight_count.load(Ordering::Relaxed) > MAX_IN_FLIGHT_COUNT.into() {
            return false;
        }
        if kind == OperationKind::Migrate {
            self.recorder.moved_buckets.insert_bucket(bucket_index);
        }
        let known = self.recorder.get_known_checkpoint(bucket_index, device);
        let checkpoint = known.as_ref().map(|known| known.checkpoint);
        let bucket = self.recorder.moved_buckets.get_handle((bucket_index, device), checkpoint, |record| {
            let record = record.unwrap_or_else(|| self.buckets.get_first_record(bucket_index));
            self.buckets.attach_device((bucket_index, device), record, known)
        });
        if kind == OperationKind::Append {
            self.buckets.insert_writer_keys(bucket_index, &bucket);
        }
        run_operation(bucket, arrival, pending, &self.buckets, random)
    }
}
