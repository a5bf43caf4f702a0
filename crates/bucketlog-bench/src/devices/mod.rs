//! Real devices. Each has its own SDK client, connections, signature cache and stored state.

pub mod link;
pub mod options;
pub mod report;
pub mod sessions;
pub mod subscribers;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use bucketlog_client::{Bucket, Client, ClientConfig, ClientStatistics, Error, MemoryStore};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until, timeout_at};

use self::link::{DeviceConnector, LinkShape, Traffic};
use crate::evidence::EvidenceLog;
use crate::history::{DeviceStart, Operation};
use crate::load::buckets::BucketTable;
use crate::load::operations::run_operation;
use crate::load::recorder::Recorder;
use crate::load::workload::Arrival;
use crate::migration::preload::append_random_blobs;
use crate::progress::create_progress_bar;
use crate::raw::interference::InterferenceOptions;

/// A device exits when its next operation is more than this far away.
const MAX_IDLE_US: u64 = 2_000_000;
/// The most devices that are being prepared at once.
const PREPARATION_CONCURRENCY: usize = 64;

/// A bucket index and a device number.
pub type DeviceId = (u32, u32);

pub struct DevicePlan {
    /// The operations of each device, in order of their first ones.
    pub schedules: Vec<Vec<Arrival>>,
    pub duration_us: u64,
    pub max_live_blob_count: Option<u32>,
    /// The devices that start the load with stored state.
    pub returning: Vec<DeviceId>,
    pub subscriber_count: u32,
    pub link: Option<LinkShape>,
    /// The time at which every connection breaks.
    pub reconnect_time: Option<Duration>,
    pub interference: InterferenceOptions,
}

/// Creates the devices of one run.
pub struct Devices {
    buckets: Arc<BucketTable>,
    link: Option<LinkShape>,
    timeout: Duration,
    evidence_log: EvidenceLog,
    next_host_index: AtomicU32,
    returning_stores: Mutex<HashMap<DeviceId, Arc<MemoryStore>>>,
    /// The sums over the clients that have exited.
    statistics: Mutex<ClientStatistics>,
    traffic: Arc<Traffic>,
}

impl Devices {
    pub fn new(
        buckets: Arc<BucketTable>,
        link: Option<LinkShape>,
        timeout: Duration,
        evidence_log: EvidenceLog,
    ) -> Arc<Self> {
        let (next_host_index, returning_stores, statistics, traffic) = Default::default();
        Arc::new(Self { buckets, link, timeout, evidence_log, next_host_index, returning_stores, statistics, traffic })
    }

    pub fn get_statistics(&self) -> ClientStatistics {
        *self.statistics.lock()
    }

    /// Gives each of `devices` stored state, by a session with one write. Returns those writes, which end at time 0.
    pub async fn prepare_stores(
        self: &Arc<Self>,
        devices: &[DeviceId],
        keyless_fraction: f64,
    ) -> Result<Vec<Operation>> {
        let progress = create_progress_bar("preparing devices", devices.len());
        let spawn_session =
            |id: &DeviceId| tokio::spawn(self.clone().prepare_store(*id, !rand::random_bool(keyless_fraction)));
        let mut sessions = stream::iter(devices).map(spawn_session).buffer_unordered(PREPARATION_CONCURRENCY);
        let mut operations = Vec::with_capacity(devices.len());
        while let Some(result) = sessions.next().await {
            operations.push(result?.context("cannot prepare a device's stored state")?);
            progress.inc(1);
        }
        Ok(operations)
    }

    async fn prepare_store(self: Arc<Self>, (bucket_index, device): DeviceId, has_keys: bool) -> Result<Operation> {
        let store = Arc::new(MemoryStore::default());
        let (_, bucket) = self.start_client(bucket_index, &store, Arc::default()).await?;
        if has_keys {
            bucket.fetch_writer_keys().await?;
        }
        let write = append_random_blobs(bucket, 1, 64..=64).await?[0];
        self.returning_stores.lock().insert((bucket_index, device), store);
        Ok(Operation { bucket_index, device, ..write })
    }

    /// Runs the operations of `plan` until `get_end_us()`. Returns when every device has exited.
    pub async fn run_schedules(
        self: Arc<Self>,
        plan: Arc<DevicePlan>,
        recorder: Arc<Recorder>,
        get_end_us: impl Fn() -> u64 + Clone + Send + 'static,
    ) {
        let tasks = tokio_util::task::TaskTracker::new();
        for schedule in &plan.schedules {
            if schedule[0].time_us > get_end_us() {
                break;
            }
            wait_until_due(&recorder, &schedule[0]).await;
            tasks.spawn(self.clone().run_device(schedule.clone(), recorder.clone(), get_end_us.clone()));
        }
        tasks.close();
        tasks.wait().await;
    }

    async fn run_device(
        self: Arc<Self>,
        schedule: Vec<Arrival>,
        recorder: Arc<Recorder>,
        get_end_us: impl Fn() -> u64,
    ) {
        let Arrival { bucket_index, device, .. } = schedule[0];
        let store = self.returning_stores.lock().remove(&(bucket_index, device));
        let mut next_start = if store.is_some() { DeviceStart::StoredState } else { DeviceStart::NoState };
        let store = store.unwrap_or_default();
        let mut random = SmallRng::from_rng(&mut rand::rng());
        let mut running = None;
        let mut completions = FuturesUnordered::new();
        let mut groups = schedule.chunk_by(|first, second| first.time_us == second.time_us).peekable();
        while let Some(group) = groups.next().filter(|group| group[0].time_us <= get_end_us()) {
            wait_until_due(&recorder, &group[0]).await;
            let device_start = running.is_none().then_some(next_start);
            let started = match running {
                Some(ref started) => started,
                None => running.insert(self.start_client(bucket_index, &store, self.traffic.clone()).await),
            };
            for arrival in group {
                let (completion, completed) = oneshot::channel();
                completions.push(completed);
                let operation = Operation::new(arrival.kind, bucket_index, device, arrival.time_us);
                let mut pending = recorder.begin_operation(Operation { device_start, ..operation }, Some(completion));
                match started {
                    Ok((_, bucket)) => {
                        run_operation(bucket.clone(), *arrival, pending, &self.buckets, &mut random);
                        next_start = DeviceStart::StoredState;
                    }
                    Err(error) => pending.set_error(error),
                }
            }
            if let Some(next) = groups.peek().filter(|next| next[0].time_us - group[0].time_us > MAX_IDLE_US)
                && timeout_at(get_due_time(&recorder, &next[0]), completions.by_ref().count()).await.is_ok()
            {
                self.stop_client(running.take());
            }
        }
        completions.count().await;
        self.stop_client(running);
    }

    /// Does what an application does when it starts.
    async fn start_client(
        &self,
        bucket_index: u32,
        store: &Arc<MemoryStore>,
        traffic: Arc<Traffic>,
    ) -> Result<(Client, Bucket), Error> {
        let host_index = self.next_host_index.fetch_add(1, Ordering::Relaxed);
        let config = ClientConfig {
            append_timeout: self.timeout,
            read_timeout: self.timeout,
            migration_timeout: self.timeout,
            connector: Arc::new(DeviceConnector::new(host_index, self.link, traffic)),
            ..ClientConfig::default()
        };
        let client = Client::new(self.buckets.client().genesis().clone(), config, store.clone())?;
        self.evidence_log.attach_client(&client);
        let bucket = self.buckets.open_bucket(&client, bucket_index).await?;
        Ok((client, bucket))
    }

    fn stop_client(&self, running: Option<Result<(Client, Bucket), Error>>) {
        let Some(Ok((client, _))) = running else { return };
        let own = client.get_statistics();
        self.evidence_log.release_client(client);
        let mut total = self.statistics.lock();
        total.retry_count += own.retry_count;
        total.invalid_reply_count += own.invalid_reply_count;
    }
}

fn get_due_time(recorder: &Recorder, arrival: &Arrival) -> Instant {
    (recorder.start + Duration::from_micros(arrival.time_us)).into()
}

async fn wait_until_due(recorder: &Recorder, arrival: &Arrival) {
    // A timer that has already expired can still wait for the next millisecond.
    if get_due_time(recorder, arrival) > Instant::now() {
        sleep_until(get_due_time(recorder, arrival)).await;
    }
}
